# A `from:` disk that did not fit left its group with no way back

- **Found by** a model tester of 0.4.0: `oversized_disk_copy_cannot_be_cancelled`.
- **Showed as** `ENOSPC` on the group's old disk, and `restore_in_progress` for every command that could have undone the apply.
- **Cause.** A removal needed a backup of all disks, which an incomplete one prevents, and the copy used the last free byte.
- **Fix.** An [incomplete disk](disk-from-backup-suspends-group.md) holds no client's write, so its removal needs neither a backup nor the peer, and cancels the copy. The copy leaves an eighth of the free space, up to 1 GiB.
- **Rejected.** Refusing the apply: only an upper bound of the disk's data is known, which would refuse copies that fit.
- **Test.** `DiskLifecycleTest.removalCancelsACopy`.
- **Cost.** A new group's disks are writable during the copy, so only `group delete --purge` cancels that.
