# An overwrite of several days displaced the last clean point

- **Found by** a model's reading of the thinning rules, and reproduced in the simulator.
- **Symptom.** After an overwrite of 50 hours on full volumes, both regions had thinned the last clean hourly point.
- **Cause.** Beyond the last 24 hours, thinning spared only both ends of each day.
- **Fix.** `OverwriteOnsets` finds the point at which the cumulative change is furthest below the history's average rate. If the rate rose by half there, that point and its
  predecessor are spared, because the first overwritten point can hold little of the overwrite. Abandoned histories are searched too, so a restore of an early point exposes nothing.
- **Cost.** Two more points for each such rise, and one estimate for each point at a thinning. A resync does not count their space.
- **Test.** `PointThinningTest.keepsTheLastPointBeforeAnOverwriteOfSeveralDays`.

**What failed.** With one search, the fourth thinning removed the point. Merged points count a rewritten block once, so the largest rise had moved to the boundary
of the thinned period. The search is now repeated on the earlier part. Storing each onset was rejected, because that boundary moves with every thinning, and would spare every point.

**Still open.** An overwrite at the group's ordinary rate gives the same times and sizes as ordinary writes, whichever point it follows. A rule that keeps
the last clean point of each such history keeps every point, so only no thinning covers it. `keepsTheLastPointBeforeALongOverwriteAtTheOrdinaryRate` is expected to fail.
