# `backup delete --empty` erased the last copy of a spec, or of data

Found by an independent, model-run test of suspected faults of the operator's tools. It selected a backup whose side had changed only its spec, and a restore's backup that equalled a backup since deleted.

**Cause.** It tested only `diverged_bytes`.

**Fix.** A label records whether its spec is the fork's. `empty` needs that, 0 diverged bytes, and a stand-down or a branch as the cause. The console filters by the same field.

**Cost.** Backups of earlier releases lack the record, and are never selected. Delete them by ID or with `--created-by`.

**Tests.** `BackupLifecycleTest.countsUnwrittenBackupAsEmptyOnlyWithSpecOfFork` and `comparesBackupOfRestoreWithWhatReplacedIt`.
