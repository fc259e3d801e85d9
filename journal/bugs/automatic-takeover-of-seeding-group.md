# A short cut made the standby take over a seeding group, and remove its system disk

- **Found by** a model tester, with `automatic_takeover_of_seeding_group`. It was a regression of [this fix](new-group-from-backup-passes-rpo.md).
- **Symptom.** North showed `seeding` for a group with an incomplete `from:` disk. South showed its peer as `protected`, and took over by itself without that disk.
- **Cause.** Only the status turned `protected` into `seeding`. The report to the peer did not.
- **Fix.** `GroupMirror.describeProtection` serves both, and its change is announced at once.
- **Cost.** An existing group has no automatic takeover while a disk is copied into it either, as in 0.4.0.
- **Test.** `DiskLifecycleTest.takesOverAutomaticallyOnlyOnceTheCopyIsMirrored`.
