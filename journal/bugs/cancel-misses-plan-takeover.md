# `job cancel` succeeds without cancelling a plan's takeover (open)

Found by a model tester of 0.4.0, with `cancel_misses_plan_takeover`. No fix has been attempted.

**Cause,** according to the tester. The search for the plan's takeovers ignores a region that does not answer.

**Test.** `SilentRegionExitCodeTest`, expected to fail.
