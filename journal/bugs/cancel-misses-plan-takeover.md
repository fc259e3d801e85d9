# `job cancel` succeeds without cancelling a plan's takeover

Found by a model tester of 0.4.0, with `cancel_misses_plan_takeover`.

**Symptom.** `job cancel` exited with 0 while the takeover's region was silent, and a repeated `resync apply` raised the epoch.

**Cause.** Only missing stand-downs counted as a missing part.

**Fix.** The cancellation exits with 4 if a region is silent and a stand-down is not done. A repeated `resync apply` first cancels a retryable takeover whose stand-downs are cancelled.

**Test.** `SilentRegionExitCodeTest.cancelReportsUnreachedTakeoverOfPlan` and `repeatedPlanCancelsTakeoverOfCancelledStandDown`.

**Cost.** Exit code 4 also if the plan has no takeover in the silent region, which the other region's job does not record.
