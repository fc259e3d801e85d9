# A fork served a half-copied `from:` disk

- **Found by** a model tester (`fork_serves_half_copied_disk`). 0.4.0 mirrors no incomplete disk, and so lacks the bug.
- **Symptom.** After a takeover during the copy, the stand-down's backup had a fork in both regions. The disk read as zeroes beyond its mirrored part, and a restore of that fork succeeded.
- **Cause.** The seal rightly recorded no fork. The migration for backups of releases before 0.4.0 then took that for an unrecorded one, and inferred it.
- **Fix.** The backup, a kept branch and an incoming copy store the disk order of a fork that has an incomplete disk. A stored order already prevents the inference.
- **Rejected.** Ending the inference at feature level 2: an upgrade straight from 0.3.0 can reach that level before a primary has inferred its forks.
- **Cost.** None.
- **Test.** `DiskLifecycleTest.standDownKeepsNoForkWithADiskThatWasBeingCopied` failed before the fix, in both regions.
