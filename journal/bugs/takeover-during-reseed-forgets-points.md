# A takeover during a reseed forgot the points

A model tester of 0.4.0 found it, with the script `takeover_during_reseed_forgets_points`. `--at` found no point.

**Cause.** The recovered snapshot had no lineage.

**Fix.** It takes that of the reseed's backup.

**Cost.** None.

**Tests.** `PointLineageTest.survivesATakeoverDuringAReseed`.
