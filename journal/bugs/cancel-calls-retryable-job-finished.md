# `job cancel` warned "already finished" while it cancelled groups

- **Found by** a model that reviewed the cancellation of retries. For a job with an interrupted or retryably refused group, the command warned that nothing was left, and cancelled that group.
- **Cause.** The warning looked only at `finished`, which is true between attempts.
- **Fix.** It is printed only if no group can be retried.
- **Test.** `JobWatchAndCancelTest.doesNotCallJobWithRetryableGroupFinished`.
