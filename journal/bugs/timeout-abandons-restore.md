# A restore that timed out during its copy said that it continues

- **Found by** an independent, model-run test. The command named the copy's job to watch, which ended with 0, and the disks were never restored.
- **Cause.** It printed the unfinished copy as its own result. Only the command submits the restore.
- **Fix.** It says that the restore was not submitted, and gives the request ID with which to repeat it.
- **Test.** `BackupChangeCommandsTest.saysThatRestoreMustBeRepeatedAfterTimeoutDuringItsCopy`.
