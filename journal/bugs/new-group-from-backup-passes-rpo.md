# A new group's `from:` disk suspends the RPO of its empty disks (open)

- **Found by** a model tester, with `new_group_from_backup_passes_rpo`. Release 0.4.0 has it too.
- **Symptom.** On a link of 4 Mb/s, south lacked all 72 s of the writes to the empty disk. The group was `seeding`, and had never been `protected`.
- **Cause.** A new group's `from:` disks are writable above their backups at once, so no snapshot is complete before the copy ends.
- **Fix to try.** Create such a group empty, and add the disk [as in an existing group](disk-from-backup-suspends-group.md). No fix has been attempted: a server could then not start from a template until its copy ends, and a takeover would remove its system disk.
- **Cost** of leaving it: such a group is unprotected for as long as its copy and first mirror take.
- **Test.** `DiskLifecycleTest.newGroupKeepsTheRpoOfItsEmptyDiskDuringTheCopyOfAnother`, expected to fail.
