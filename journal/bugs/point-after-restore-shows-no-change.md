# The point after a restore showed no change

Found by a model tester of 0.4.0, in the console. After a restore in place, the next point had "up to 0 B" in one region and several MiB in the other.

**Cause.** The change was measured from the newest ancestor, which is the restored point. The timeline draws it after the point that the restore replaced. The standby received the restore as writes, so its upper bound included them.

**Fix.** The base is the newest earlier point that is an ancestor or was taken in the same region. A takeover's first point is still measured from its fork, because those disks never held the other side's points.

**Test.** `PointChangeTest.pointAfterRestoreCountsWhatTheRestoreReplaced`.

**Cost.** None. The figure remains an upper bound from each region's own layers, so the regions can still differ, as for a point that arrived as a copy after a split.
