# A failover that was taken back did not name the server that it had killed

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** Its result said only that the region took custody back.
- **Cause.** Only the result of a success copied that clause from the running entry.
- **Fix.** Both do.
- **Cost.** None.
- **Test.** `MigrationFaultTest.failoverThatIsTakenBackNamesItsKilledServer`.
