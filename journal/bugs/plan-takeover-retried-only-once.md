# A plan's takeover gets only one retry

Found by a model tester of 0.4.0, with `plan_takeover_retried_only_once`.

**Symptom.** After two refusals during a cut, every repeat of `resync apply` ended with `takeover_pending`.

**Cause.** The client derives the next attempt from the region's resync job. In the survivor that has no retryable row, so it stayed at attempt 1, and the takeover was offered attempt 2 each time.

**Fix.** A submission raises the resync job's attempt to that of its takeover, with the existing retry event.

**Test.** `PlanRetryTest`.

**Cost.** One more write to ZooKeeper for each retry. A plan that 0.4.0 left in this state needs two repeats.
