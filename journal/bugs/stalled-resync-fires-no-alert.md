# A resync that a cut had stopped fired no alert

Found by a model tester of 0.4.0, with `stalled_resync_fires_no_alert`.

**Cause.** `CustodyResyncStalled` and its gauge selected `protection="resyncing"`. The protection names whatever blocks a resync instead: a cut, a full standby, a pause or a damaged source.

**Fix.** The status says whether either side is at the fork. `custody_resyncing_groups` and `custody_resync_remaining_bytes` use that, and the rule uses both. The side that stood down counts the group only while the survivor is silent, because its region sends nothing that would show progress.

**Test.** `SampleGaugesTest.countsAResyncWhateverBlocksIt`, `ReportedTimesTest.bothSidesReportResyncThatCutHasStopped`, and `alerts-test.yaml`. They were not run without the fix; the script showed the bug, and now holds.

**Cost.** One series a node. The rules must be installed again. The alert's summary has no count, because a node of 0.4.0 gives none.
