# A drill without servers has no times in `report rto` (open)

Found by a model tester of 0.4.0, with `drill_rto_lacks_active_time`. No fix has been attempted.

**Cause,** according to the tester. Only the start of servers records a clone's timeline.

**Test.** `ReportedTimesTest`, expected to fail.
