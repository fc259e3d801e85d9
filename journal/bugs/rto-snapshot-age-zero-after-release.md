# A takeover that lost writes has a snapshot age of 0 (open)

Found by a model tester of 0.4.0, with `rto_snapshot_age_zero_after_release`. No fix has been attempted.

**Cause,** according to the tester. A released region is assumed to be current without asking its peer.

**Test.** `ReportedTimesTest`, expected to fail.
