# `backup delete` left a backup whose second copy arrived during its preview

- **Found by** CI, where `BulkBackupsIT.checkDeletionDuringCopy` failed now and then.
- **Symptom.** After "waiting for the second copies", the command said that a copy "is not known to match the selection", and exited with 4. With other backups selected, it deleted only those. Nothing was lost.
- **Cause.** The two regions' dry runs and the listing of copies are separate reads. The copy ended after the receiver had selected its rows and before the sender checked for a running copy. The listing then had a copy without a row, which looks like one with other labels.
- **Fix.** The preview is repeated while a listing has an unselected copy that no earlier listing had. So a backup is left only on a dry run that began after its copy was seen.
- **Elsewhere,** by reading. Only the deletion compares dry runs with a later listing in this way. A hold and its confirmation name backups, not copies. `copy` asks one region, `verify` and `export` read one listing, and the console sends IDs.
- **Wrong guess.** The recent change of `--created-by`. Any selection had the race.
- **Cost.** One more preview if a copy really does not match.
- **Test.** `BackupChangeCommandsTest.deletesBackupWhoseCopyArrivesDuringTheDryRuns`, which failed before the fix. That order of reads is inferred from CI's output, and was not forced on real processes.
