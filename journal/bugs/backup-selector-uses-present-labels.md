# A backup selector used the present labels of a name

Found by an independent, model-run test of backups. `--selector env=test` erased the last backup of a deleted `env=prod` group whose name had been reused. During a reseed, a selector matched no backup of the group.

**Cause.** The selector chose groups by their live spec, and then took all their backups.

**Fix.** Each region records the group's labels in its backups when its disks become those of a deleted group. A selector matches each backup's
`group_labels`: the recorded ones, or the live ones, or during a reseed those of the newest backup. Matching the backup's own spec would have been
simpler, but erases the backups of a group that was relabelled from `test` to `prod`. A deletion leaves a backup whose copies do not both match, or whose group's
labels match in only one region. The other commands then do not exit with 0. `backup copy` missed that at first, because it asked only its source; a rereading by a model found it.

Independent, model-run tests then erased backups in five more ways.

| Trigger | Cause | Fix |
|---|---|---|
| A twin's backup, after a relabelling | Any later creation in the history counted as a reuse of the name | Only a label of an earlier release consults the history, and a first creation before the seal is a twin's |
| The name is reused before the standby has the deletion's snapshot | Labels were recorded only from that snapshot | Every later layout carries the last deletion's epochs and labels |
| The other side of a split takes the deleted group over, and loses to its successor | The previous fix assigned a backup to a deletion by its epoch | The last deletion in the backup's own layout identifies its group. Any other group's labels never apply |
| A name that 0.2.0 had reused is deleted after the upgrade | Every backup without a record took the labels of that deletion | An earlier release's labels are an estimate, and no deletion relies on one |
| 0.3.0 replays the seal from 0.2.0's log | The replaying release marked the label as one of its own | The log entry carries that mark |

**Cost and limits.** A selector reads every group's backups. With `--region`, only that region's labels count. `delete --selector` leaves the backups of earlier
releases. The estimate can be wrong for the other commands: a region that was standby through a deletion and a reuse before 0.3.0 has no trace of them.

**Tests.** `BackupLifecycleTest.recordsLabelsOfDeletedGroupInBothRegions`, `BackupRoutesTest.selects*` and `deletesNoBackupOfEarlierReleaseBySelector`,
`BackupLifecycleTest.recordsDeletionsWhoseSnapshotsStandbySkips` and `doubtsLabelsOfDeletionThatStandDownAbandons`,
`BackupLifecycleTest.keepsOwnLabelsOfBackupThatLosesToAnotherGroup`, `ReleasedSealTest`,
`BackupChangeCommandsTest.doesNotTrustLabelsThatStandbyHasNotReceived`.
