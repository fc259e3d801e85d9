# A completed takeover is reported as failed (open)

Found by a model tester of 0.4.0, with `table_turnover_fails_done_takeover`. No fix has been attempted.

**Cause,** according to the tester. The job has not logged the result when its controller fails, and the request table has since dropped it.

**Test.** `RequestTableTurnoverTest`, expected to fail.
