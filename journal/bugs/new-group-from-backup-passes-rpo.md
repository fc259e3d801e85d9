# A new group's `from:` disk suspended the RPO of its empty disks

- **Found by** a model tester, with `new_group_from_backup_passes_rpo`. Release 0.4.0 has it too.
- **Symptom.** On a link of 4 Mb/s, south lacked all 72 s of the writes to the empty disk. The group was `seeding`, and had never been `protected`.
- **Cause.** A new group's `from:` disks were writable above their backups at once, so no snapshot was complete before the copy ended.
- **Fix.** If the group has any other disk, they are read-only and listed as incomplete, [as in an existing group](disk-from-backup-suspends-group.md). It needs feature level 2.
- **Rejected.** Keeping the disk writable, and removing it at a takeover: the other disks would keep writes that followed lost ones, and its own writes would pass the RPO.
- **Cost.** A server with a system disk from a template and an empty data disk cannot write to the first until it is copied, at the link's rate. A takeover before then removes that disk; it used to lack the whole group.
- **Tests.** `DiskLifecycleTest.newGroupKeepsTheRpoOfItsEmptyDiskDuringTheCopyOfAnother`. `newGroupWithAnEmptyDiskCompletesItsCopy` covers a cut and a reused name.
- **Changed test.** `createsANewGroupWithWritableDisksFromBackup` had an empty disk too, and now has only `from:` disks.
