# A forward clock step pruned finished jobs early

- **Found by** a model-run review of the uses of wall clocks.
- **Symptom.** Beyond the newest 1,000 jobs, one of the last 24 hours was deleted, and its request ID could no longer be retried or shown.
- **Cause.** A job's age was the controller's wall clock minus that of the node that took the submission.
- **Fix.** The controller notes the job index's zxid every minute, on its monotonic clock, and deletes only jobs that it saw a day ago.
- **Cost.** A new controller deletes nothing for a day.
- **Test.** `ZooKeeperJobStoreTest.keepsRecentJobAcrossForwardClockStep`.
