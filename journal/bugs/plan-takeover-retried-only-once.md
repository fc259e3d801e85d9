# A plan's takeover gets only one retry (open)

Found by a model tester of 0.4.0, with `plan_takeover_retried_only_once`. No fix has been attempted.

**Cause,** according to the tester. Its attempt number follows the survivor's empty resync job, which never advances.

**Test.** `PlanRetryTest`, expected to fail.
