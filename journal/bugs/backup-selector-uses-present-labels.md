# A backup selector used the present labels of a name

Found by an independent, model-run test of backups. `--selector env=test` erased the last backup of a deleted `env=prod` group whose name had been reused. During a reseed, a selector matched no backup of the group.

**Cause.** The selector chose groups by their live spec, and then took all their backups.

**Fix.** Each region records the group's labels in its backups when its disks become those of a deleted group. A selector matches each backup's
`group_labels`: the recorded ones, or the live ones, or during a reseed those of the newest backup. Matching the backup's own spec would have been
simpler, but erases the backups of a group that was relabelled from `test` to `prod`. A deletion leaves a backup whose copies do not both match, or whose group's
labels match in only one region. The other commands then do not exit with 0.

**Cost and limits.** A selector reads every group's backups. A name that was reused before 0.3.0 has no record: a deletion's backup, and one that is
older than a creation in its region's history, then use their own spec. With `--region`, only that region's labels count.

**Tests.** `BackupLifecycleTest.recordsLabelsOfDeletedGroupInBothRegions`, `BackupRoutesTest.selectsBackupOf*`,
`BackupChangeCommandsTest.doesNotTrustLabelsThatStandbyHasNotReceived`.
