# `resync` judged by its groups' present state, and not by its job

- **Found by** an independent, model-run test of jobs, plans and the API, and one of the operator's tools.
- **Symptom.** A repeat exited with 0 for a group that was never protected, and with 1, or never, for a finished job whose group had been
  deleted or paused. A deletion or a dead survivor made the first run wait for good. A job went from `done` to `incomplete`.
- **Cause.** The wait polled the groups' status. The API answered `done` from a primary's memory, up to 3 s before the controller logged it.
- **Fix.** `resync` waits for the job, as `job watch` does, and gives up when the survivor has answered nobody for 2 minutes. The API
  appends each final answer to the job's log before it returns it. A repeated failover waits only for groups in a transient state. Other
  waits end for a deleted group.
- **Cost.** `resync` returns one report across the link later, and needs the losing region's API until then. A query of a job can write to
  ZooKeeper.
- **Tests.** `JobCommandsTest`: `exitsWithResultOfJobWhateverGroupIsNow`, `stopsWaitingForSilentSurvivor`,
  `repeatedFailoverSucceedsAfterPauseOrDeletion`; `JobRoutesTest.staysDoneAfterPrimaryHasForgottenProtection`;
  `GroupCommandsTest.stopsWaitingForDeletedGroup`.
