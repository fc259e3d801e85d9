# A resync counted space that thinning could not free

A known issue of 0.4.0: the resync was accepted, and then waited as `standby_full`.

**Cause.** It counted an upper bound on the thinnable points' blocks.

**Fix.** It counts a lower bound, and no spared point.

**Cost.** Some resyncs that would have fitted are refused.

**Tests.** `PointThinningTest.refusesOrCompletesAResyncForWhichThinningFreesNothing`, which was expected to fail. It still failed after the fix, because it ran the resync before any node had measured the smaller volume, so it now waits for that.
