# A cancelled job's refused groups were retried

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** A repeated `resync apply` was about to retry a group that had been refused with `peer_unreachable`. `job cancel` exited with 0, and the group then stood down.
- **Cause.** A cancellation changed only queued and running groups. A refused or interrupted one stayed retryable, as did a running one that was refused afterwards.
- **Fix.** Both become `cancelled`. The event has a new field, so that a log of 0.2.0 replays as before. The CLI also cancels a plan's finished takeovers, and exits with 4
  if the stand-downs were submitted while it waited for a takeover.
- **Cost.** Such a group needs a new request ID, and its refusal's reason remains only in the audit trail.
- **Tests.** `JobControllerTest.cancelEndsRetriesOfRefusedGroup`, `ZooKeeperJobStoreTest.replaysRetryAfterCancelOfEarlierRelease`, and
  `PlanJobCommandsTest.cancelsRetriesOfFinishedTakeover` and `reportsStandDowns*`.
