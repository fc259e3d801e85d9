# `report rto` is complete despite a silent region

Found by a model tester of 0.4.0, with `rto_report_omits_silent_region`.

**Symptom.** The report of a drill in both regions had one region's groups, no warning in its document, and exit code 0.

**Cause.** Except for a failover, one region's job counted as the whole request.

**Fix.** The report is incomplete if a part needs the other region's, or a plan has further rows. If no region that answers has a record, the exit code is 4, and the message no longer denies the request.

**Test.** `SilentRegionExitCodeTest.rtoReportOfDrillReportsSilentRegion`.

**Cost.** None.
