# A deposed primary started its queued hook, and published a former host last

- **Found by** a model tester, with `isolated_primary_starts_queued_hooks`.
- **Symptom.** Over 32 hooks were due on a node that was then cut off. A group's server moved, and the new primary published that. The queued hook started 37 s later, and named the former host.
- **Cause.** The lease was checked when a run was queued. The wait for a permit has no bound, and nothing stops an isolated primary.
- **Fix.** A run that has its permit asks the primary whether it holds the lease. Otherwise it is cancelled, and queued again once the lease is back.
- **Rejected.** Cancelling all runs when the lease is lost. A follower's failure would kill running hooks, and a node that resumes from a pause would start queued ones before it notices.
- **Cost.** One task on the group's event loop for each run.
- **Test.** `OrderedRecoveryTest.startsAQueuedHookOnlyUnderTheLease` and `ProcessCommandsTest.cancelsAHookWhoseStartIsNotConfirmed`.
