# `backup changes` omitted the loser's writes, and claimed `exact`

Found by an independent, model-run test of backups, after a backup was restored in place, deleted in its own region, and copied back.

**Cause.** A copy without the fork was compared with its transfer's base, which here descended from the backup. Any copy in the label's region counted as the original.

**Fix.** The sender checks in its layer tree whether the base hides a change, and each copy records its `change_list`: exact, a superset, or the whole disks.
Listing all the data in place of the whole disks would omit the loser's trims.

**Cost and limits.** Such a copy, and that of a restore's backup, gives no useful list. Copies made by earlier releases have no record, and keep their old answer.

**Tests.** `BackupCopiesTest.omitsNoChangeInCopyWithoutFork`, `BackupRoutesTest.listsWholeDiskForCopyWhoseChangesAreUnknown`.
