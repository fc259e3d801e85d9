# `--selector` used a twin's old labels (a regression of the fix for L8)

- **Found by** an independent, model-run test of that fix: `backup delete --selector env=test` erased the last copy of an `env=prod` group's backup.
- **Cause.** A creation at a higher epoch than the backup's was taken for a reuse of the name. When both regions create one name during a cut, the survivor has such a creation too.
- **Fix.** That guess applies only to the labels of earlier releases. Newer ones record a deletion.
- **Limit.** A twin's backup from an earlier release is still selected by its labels at the seal.
- **Test.** `BackupRoutesTest.selectsBackupOfTwinByThePresentLabels`.
