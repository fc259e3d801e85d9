# A repeated apply undid a later one after a failover

- **Found by** a model tester of the unreleased fixes, with `repeated_apply_reverts_after_failover`.
- **Symptom.** The standby was down at the first attempt. After a failover and a later apply, the repeat restored the old spec there, and removed a later disk.
- **Cause.** Only the first region had the request's record, and the command sends the real request to both at once.
- **Fix.** An apply's dry run reads the record, and fails with `request_id_conflict` if the apply would. The command runs it in both regions first.
- **What failed.** An import that is continued after a takeover checked its creation with a dry run, which would now be refused. It skips that check once its group exists.
- **Cost.** One read for each dry run with a request ID. It does not help if the first region is [lost](repeated-server-command-acts-in-survivor.md).
- **Tests.** `RepeatedRequestsTest.dryRunOfRepeatedApplyPredictsTheConflict`, `BackupImportTest.repetitionDoesNotRepeatTheCreation`.
