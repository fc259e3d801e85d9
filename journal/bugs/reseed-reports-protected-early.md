# The reseed of a standby was reported as protected before its copy began

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** `resync --reseed` of a protected group's standby exited with 0 after 0.8 s of a copy of 17 s, and its job stayed `done`.
- **Cause.** Between the point of no return and the seal, the region was standby and not yet at the fork, and the peer's last report still said `protected`. The first such answer is final.
- **Fix.** The group counts as resyncing from the point of no return.
- **Test.** `ReseedTest.reportsProtectionOnlyAfterTheCopyHasArrived`.
