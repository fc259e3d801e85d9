# A point that did not fit blocked the copies of all older ones

- **Found by** a model tester's reading of 0.4.0, and reproduced in the simulator.
- **Symptom.** After a cut, a point of 4 KiB stayed in one region, because the standby had no space for a newer one of 2 MiB.
- **Cause.** Only one point is queued at a time, so the rule that offers the smallest copy had no other to choose.
- **Fix.** After a minute of refusals with nothing staged, `DeferPointCopy` returns the point to those that wait, where it comes last.
- **A second cause.** The test still failed. With its index not in memory, a copy's size is counted in the background, and `CopyQueue` kept the interim upper bound for good.
  A stand-down's backup could so wait for space that it did not need, too. It now takes the finished count.
- **Cost.** Two log entries a minute for a group with several refused points, at feature level 2. Points still wait behind a stand-down's backup that does not fit, because they would take its space.
- **Test.** `PointCopyTest.copiesASmallPointWhileANewerOneDoesNotFit` failed with either cause.
- **Rejected.** Queueing all points at once: each queued copy retains its base, and would be counted.
