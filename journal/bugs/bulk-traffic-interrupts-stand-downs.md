# Bulk traffic to one slow node delayed and interrupted stand-downs (H10)

- **Found by** the storm benchmark, and reproduced by an independent, model-run test of lag and status.
- **Symptom.** With one node of the losing region limited to 8 Mb/s, 90 stand-downs took up to 168 s, and up to 43 ended `interrupted`, or `failed` because their primary did not answer at submission.
- **Cause.** The sender limited only the bytes on the link. The standby's fast primaries logged every chunk at once, and up to 16 MiB for each shard and primary then queued for the slow follower.
  Commits, calls and heartbeats waited behind them, and a stand-down's entries also behind its own branch's chunks. A change of primary for late heartbeats counted as a crash, which ends the attempts in flight.
- **Fix.** `FollowerWindow` limits a shard's uncommitted chunks for each follower to what commits within a target delay: 500 ms for branches and during stand-downs, 5 s while groups are split, and otherwise none. It starts small, because a burst would precede any measurement. Deltas of protected groups are exempt.
  `CatchUpWindow` does the same for the entries of a replica that has restarted or missed heartbeats, which otherwise queued for over 200 s in the simulator.
  A member that deposes a primary whose own heartbeats still arrive continues the attempts. [Slow paths](slow-node-filled-link-window.md) are limited, and the check [waits longer](resync-refused-after-heal.md).
  The 90 stand-downs now take 8 to 10 s, and no heartbeat is missed.
- **Failed attempts.**
  - The last three measures alone removed `interrupted`, but left 8 to 43 `failed` and 24 to 168 s. `completesEveryStandDownBesideBulkTraffic` then passed only by chance.
  - A fixed target took a slow disk for a queue: a simulated catch-up of 8 MiB beside a follower whose disk operations take up to 2 s needed over 120 s instead of 9 s.
    With the last sync added to the target it needed 68 s, and with four times the longest recent sync 24 to 36 s.
  - Limiting the catch-up of a replica whose syncs take seconds made `RepairTest.slowRebuildNeedsOneCopyEvenIfWritesExceedTheRetentionLimit` time out.
  - **Regression,** found by an independent, model-run test. The first version limited every unprotected delta to 500 ms at all times. Protected groups that saturated a follower kept a longer queue,
    so a catch-up fell to 10 KiB/s. The limit now follows splits and stand-downs (`catchesUpBesideAQueueThatItDoesNotCause`).
- **Rejected, by reasoning only.** An automatic retry: after a crash, a group must wait for the operator. A smaller window in replication: the stand-down would still follow its branch's chunks in the log.
  One window for all nodes: a transfer to the slow node would hold all of it.
  Against the starvation below, a target above the delay that the smallest window sees: each shard would take the others' queue for foreign traffic, and add its own target to it. A larger minimum window: all shards together would queue past the target at a slow node.
- **Cost.** Two wire fields. While groups are split, a transfer of an unprotected group, a branch, a copy or a replica's catch-up needs about four commits to reach full speed after 2 s of idleness: 0.1 s more in the simulator, and 20 s beside that slow disk.
  It almost stops while other traffic keeps a queue above its target in front of the follower (`catchesUpBesideALongQueueWhileAnotherGroupIsSplit`, expected to fail). A queue that formed without a limit must drain before a stand-down passes it.
- **Limits.** A node that hears nothing from a primary for 2 s cannot tell that from a crash, and deposes it. The attempts in flight are then `interrupted`, with nothing changed (`PrimaryChangeTest.attemptActsAfterOneFollowerHasNotHeardThePrimary`, expected to fail). That happened in 2 of 72 simulated runs of one build, and none of the next,
  at 0.8 Mb/s with heartbeats in the same queue, where the first chunks alone take that long. Continuing the attempts whenever a member's own inbound traffic is late was not tried: they would then also continue through a real crash.
  The image that rebuilds an empty replica is not limited by delay.
  In 0.4.0, [a third node confirms](../failure-detection.md#a-primary-that-one-follower-does-not-hear) that the primary runs, and that test passes.
- **Tests.** `SlowNodeResyncTest`, `FollowerShareTest`, `CatchUpWindowTest`.
- **Review of `StormTest`'s fitted limits (T4).** A protected delta on a full link now loses 1.6% to background flows, so the original limit of 5% is back. On busy nodes it loses 1.3 s at 300 MB
  and 1.5 s at 1,200 MB. That limit of 2 s is still fitted, but now also holds for 16 times the size, which shows that background flows take no share of the rate.
