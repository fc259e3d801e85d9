# A kept branch presented a half-copied disk as intact

A model tester who attacked the fixes for 0.5.0 found it, with the script `kept_branch_has_half_copied_disk`. 219 of a `from:` disk's 256 MiB were wrong, and `backup verify` passed.

**Cause.** Snapshots are now taken during such a copy, but labels and readers of backups ignored `Layout.incompleteDisks`.

**Fix.** A label omits these disks, and NBD, downloads and `from:` refuse them. No client has written them, so no write is lost.

**Cost.** The copied blocks take space until the backup is deleted.

**Test.** `DiskLifecycleTest.keptBranchLacksADiskThatWasBeingCopied`.
