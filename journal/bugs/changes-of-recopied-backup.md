# `backup changes` omitted the loser's writes, and claimed `exact`

Found by an independent, model-run test of backups, after a backup was restored in place, deleted in its own region, and copied back.

**Cause.** A copy without the fork was compared with its transfer's base, which here descended from the backup. Any copy in the label's region counted as the original.

**Fix.** The sender checks in its layer tree whether the base hides a change, and each copy records its `change_list`: exact, a superset, or the whole disks.
Listing all the data in place of the whole disks would omit the loser's trims.

A label of an earlier release has no such record, and its region's name does not tell an original from a copy that came back. It is exact only if the request
table has the request that made it, and no deletion of it. Any other lists the whole disks.

**Cost.** Such a copy, that of a restore's backup, and an earlier release's copy give no useful list. Nor does an earlier release's original after 256 later requests.

**Tests.** `BackupCopiesTest.omitsNoChangeInCopyWithoutFork`, `BackupRoutesTest.listsWholeDiskForCopyWhoseChangesAreUnknown`,
`ReleasedBackupFiguresTest.omitsNoChangeInCopyWithoutChangeList`, `ReleasedChangeListTest`.
