# A restart with a slow clock reset the age of unmirrored writes

- **Found by** an independent, model-run test of the core: a `strict` group reached 100 s of lag and reported 57.6 s, after its preferred primary had restarted 5 minutes behind.
- **Cause.** A replica that replays its log has only the logged wall-clock times, and took one in its future for now. The replicas that knew the age were not asked.
- **Fix.** A replica knows a write's age only if the entry arrived before its commit (`ArrivalTimes`). Any other time is an estimate. The primary logs the ages as durations
  (`RecordWriteAges`) when it starts and when it admits a member, which ends that member's estimates. If the primary itself has only an estimate, as after a restart of all
  replicas, lag and age are null, the group is not `protected`, enforcement holds writes, and a standby takes the answer for no evidence of its completeness.
- **Rejected.** Logging the ages periodically: 4,000 groups would write entries throughout a cut. Timing an entry when it is applied: a follower applies the last one only after
  the failover. Logging the ages at the tick after an admission: a drain hands the role to the new member before that tick.
- **Cost.** After a restart of all replicas, a group with unmirrored writes holds new ones until one or two deltas have completed, however short the downtime was. During a cut, `strict` then holds at once,
  and the two figures stay null until the catch-up. `custody_rpo_breached_groups` counts such a group.
- **Tests.** `WallClockTest`.
- **Changed tests.** Two expected a figure after a restart of all replicas, and now expect null: `WallClockTest.reportsNoAgeAcrossBackwardStepAfterRestart`, and
  `ResyncReportsIT.convergesQuietlyWhenFinalAcknowledgementIsLost`, which shows the missing acknowledgement by `diverged_bytes`.
