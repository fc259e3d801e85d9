# `node stop-servers` named a migration's target as killed

- **Found by** a model that read the code; reproduced by its test.
- **Symptom.** The guest ran on at its source, and had lost nothing.
- **Cause.** Every kill during a shutdown left the marker that the command reads.
- **Fix.** A machine that has not resumed from its migration leaves none.
- **Cost.** None.
- **Test.** `ProcessDriverTest.shutdownDoesNotNameAMigrationsTargetAsKilled`.
