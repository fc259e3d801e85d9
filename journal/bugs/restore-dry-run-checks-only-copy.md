# A restore's dry run checked only its copy

Found by an independent, model-run test of backups. With the backup in the other region and a client attached, the dry run said `done`. The command then copied the whole backup, and was refused.

**Cause.** The service could not evaluate a restore whose backup it lacked.

**Fix.** A dry run with `target.backup_in_peer` makes every other check. The command runs it before the copy, also when it is no dry run.

**Cost and limits.** One more request. Such a refusal is printed as a dry run, and stores no job. A copy that does not fit still fails only when it runs.

**Tests.** `BackupChangeCommandsTest.checksRestoreBeforeItsCopy`, `BackupUseIT.listsAnAttachedClientAndRestoresUnderItOnlyWhenForced`.
