# A forced takeover recommended the restore of an empty backup

- **Found by** an independent, model-run test of custody and resync.
- **Symptom.** North had written nothing in the split and adopted south's branch. Its forced takeover named its backup as the later writes,
  and that restore took south's orders off the disks.
- **Cause.** Nothing checked that the backup differs from its fork. Before branches were adopted, such a restore changed nothing.
- **Fix.** The backup is named only if a block was written since its fork. The message and the runbook say what the restore replaces.
- **Tests.** `TakeoverBackupTest.namesBackupOnlyIfItHasLaterWrites`.
