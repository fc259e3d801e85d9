# A breach during a long pause is reported as unknown time (open)

Found by a model tester of 0.4.0, with `rpo_breach_unknown_after_region_pause`. No fix has been attempted.

**Cause,** according to the tester. `RpoRecorder` discards its open segment after a gap between samples of over 30 s.

**Test.** `ReportedTimesTest`, expected to fail.
