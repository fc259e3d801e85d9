# Half of a two-region job was shown as the whole

- **Found by** a model's reading of the console's code. `job show` and `job watch` had the same fault.
- **Cause.** Each region deletes its old jobs on its own, and then answered as if it had never had that part.
- **Fix.** It answers `expired_job`, from the digest that it keeps of the request ID. The console shows the job as unconfirmed, and the CLI as incomplete.
  Guessing from the job's age would have marked every old job of one region too.
- **Cost.** An API client that expects `unknown_job` for a deleted job gets the new code, with the same status.
- **Tests.** `BackupRoutesTest.tellsExpiredJobFromUnknownOne`, `RoleJobCommandsTest.reportsJobAsIncompleteAfterOtherPartHasExpired`, `changes.test.js`.
