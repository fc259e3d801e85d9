# One wrong wall clock erased a deleted group's only backup

Found by an independent, model-run test. A node whose clock was two days behind deleted a group. Seconds after the clock was corrected, the backup expired.

**Cause.** Expiry compared one wall-clock reading with a later one, possibly of another node.

**Fix.** `BackupExpiry` also counts the 24 hours on the primary's monotonic clock, and logs the remainder every 10 minutes. Both must have passed.

**Cost.** Downtime does not count, and a change of primary adds up to 10 minutes. A copy, and a backup of an earlier release, get 24 hours of their own.

**Test.** `BackupRetentionTest.keepsBackupFor24HoursWhateverTheWallClocks`. The other tests of expiry now move both clocks.
