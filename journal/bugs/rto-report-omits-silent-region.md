# `report rto` is complete despite a silent region (open)

Found by a model tester of 0.4.0, with `rto_report_omits_silent_region`. No fix has been attempted.

**Cause,** according to the tester. Except for a failover, one region's part is taken for the whole job.

**Test.** `SilentRegionExitCodeTest`, expected to fail.
