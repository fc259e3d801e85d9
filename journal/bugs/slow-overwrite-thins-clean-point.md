# A slow or late overwrite displaced the last clean point

A model tester of 0.4.0 found it, with the script `slow_overwrite_thins_clean_point`. An overwrite that needed over an hour to fill the volumes made both regions thin the last clean point.

**Cause.** Thinning took the newest point that was an hour older than the shortage for the clean one.

**Fix.** `ThinningRules` spares the last 24 hours and both ends of each earlier day. See [the design](../point-retention.md).

**Cost.** A heavy writer gets `ENOSPC` where it was thinned before.

**Adapted script.** Its set-up required a `thin_points` audit event, and the rules now spare all its points. The copy requires that event or the condition `refusing_writes`. Nothing else differs.

**Tests.** `PointThinningTest.keepsTheCleanPointsOfAnOverwrittenGroupAndRefusesOnlyItsWrites` and `keepsTheFirstAndTheLastPointOfEachDayOfALongOverwrite`.
