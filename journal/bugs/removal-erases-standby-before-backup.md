# The standby erased a disk before it had the backup

A model tester of 0.4.0 found it, with the script `removal_erases_standby_before_backup`. After a takeover, the standby had neither the removed disk nor its backup.

**Cause.** A mirror that was behind passed over the removal's point, and copied it later.

**Fix.** That point is always a snapshot, and no delta passes it.

**Cost.** A lagging mirror sends the removed disk's last changes too. A full standby waits until it has room or the backup is deleted.

**Tests.** `PointCopyTest.sendsTheBackupOfARemovedDiskBeforeItsErasure`.
