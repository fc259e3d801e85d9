# An abandoned job ran after its cancellation

- **Found by** an independent, model-run test of the fixes, by reading.
- **Symptom.** A paused node held a submission whose client had given up. `job cancel` answered that no such job exists. The node resumed, and stored the job, which ran.
- **Cause.** The cancellation failed before it was counted as a change, and the CLI sent none to a region that lacked the job.
- **Fix.** A cancellation of an unknown job is counted under the job's ID, and then reads the job again. The CLI sends it to each region that lacks the job and, if both do,
  also for a plan's takeovers.
- **Cost.** Such a region's audit trail has a `cancel_job` event with the outcome `unknown_job`. The ID stays free, so a client that still waits submits the job again.
- **Tests.** `ChangeRequestsTest.cancellationOfUnknownJobSupersedesItsSubmission` and `JobWatchAndCancelTest.fences*`.
