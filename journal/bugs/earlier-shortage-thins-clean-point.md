# An earlier shortage exposed the last clean point

A model tester of 0.4.0 found it, with the script `earlier_shortage_thins_clean_point`. After two days just below one reserve, an overwrite of 20 s made both regions thin the clean point.

**Cause.** The spared points were selected once, when the shortage began.

**Fix.** Each thinning applies `ThinningRules` afresh.

**Cost.** None beyond that of the new rules.

**Adapted script.** Its set-up required a `thin_points` audit event, and the rules now spare all its points. The copy requires that event or the condition `refusing_writes`. Nothing else differs.

**Tests.** `PointThinningTest.keepsTheCleanPointOnVolumesThatWereAlreadyShort`.
