# A source's pause counts as recovery time (open)

Found by a model tester of 0.4.0, with `rto_recovery_counts_source_outage`. No fix has been attempted.

**Cause,** according to the tester. The measurement ends when the source hears of the takeover, not when the target is active.

**Test.** `ReportedTimesTest`, expected to fail.
