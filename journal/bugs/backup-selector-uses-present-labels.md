# A backup selector used the present labels of a name

Found by an independent, model-run test of backups. `--selector env=test` erased the last backup of a deleted `env=prod` group whose name had been reused. During a reseed, a selector matched no backup of the group.

**Cause.** The selector chose groups by their live spec, and then took all their backups.

**Fix.** Each region records the group's labels in its backups when its disks become those of a deleted group. A selector matches each backup's
`group_labels`: the recorded ones, or the live ones, or during a reseed those of the newest backup. Matching the backup's own spec would have been
simpler, but erases the backups of a group that was relabelled from `test` to `prod`. A deletion leaves a backup whose copies do not both match, or whose group's
labels match in only one region. The other commands then do not exit with 0.

A name that was reused before 0.3.0 has no record, so the region's history decides. A first version took every later creation for a reuse, also that of a twin,
and an independent, model-run test erased a relabelled twin's last copy with it. A creation now counts as a twin's if it is the region's first event after
the backup's epoch, and precedes the seal. After a reuse, the backup's own spec estimates the labels, and a deletion never relies on that estimate.

**Cost and limits.** A selector reads every group's backups. With `--region`, only that region's labels count. A region that was standby through both a
deletion and a reuse before 0.3.0 has no trace of them, and matches the present labels.

**Tests.** `BackupLifecycleTest.recordsLabelsOfDeletedGroupInBothRegions`, `BackupRoutesTest.selects*` and `deletesNoBackupOfReusedNameBySelector`,
`BackupChangeCommandsTest.doesNotTrustLabelsThatStandbyHasNotReceived`.
