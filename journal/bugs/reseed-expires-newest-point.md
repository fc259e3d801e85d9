# A reseed let the newest point expire

A model tester of 0.4.0 found it, with the script `reseed_expires_newest_point`. The reseeded region had no point of an idle group.

**Cause.** A chain without a layout counted as a removed schedule.

**Fix.** `RecoveryPoints.hasScheduleEnded` needs a layout.

**Cost.** None.

**Tests.** `PointRetentionTest.keepsTheNewestPointThroughALongReseed`.
