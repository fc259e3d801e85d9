# Bulk traffic to one slow node interrupted stand-downs (H10, partly open)

- **Found by** the storm benchmark, and reproduced by an independent, model-run test of lag and status.
- **Symptom.** With one node of the losing region limited to 8 Mb/s, 90 stand-downs took up to 157 s, or some ended `interrupted`.
- **Cause.** Heartbeats share the node's inbound queue with mirror and replication data. Its groups rightly changed primary, but that counted as a crash, which ends the attempts in flight.
  The peer's answers queued there too, for longer than the check waited.
- **Fix.** The limit on [slow paths](slow-node-filled-link-window.md) shortens the queue. A member that deposes a primary whose own heartbeats still arrive starts a term that continues the
  attempts, as a handover does. The check [waits longer](resync-refused-after-heal.md).
- **Rejected.** Flow control that keeps the queue below the failure detector's 2 s: one chunk exceeds that on such a node. An automatic retry: after a crash, a group must wait for the operator.
- **Open.** While the slow node's heartbeats pass, it stays in sync, and commits and calls wait behind other groups' bulk data for it. Four runs on real processes, on a machine with a load of about 200,
  had no `interrupted` group, but took 24 to 167 s, and 8 to 39 of 90 groups `failed` because their primary did not answer within 10 s at submission. The code before this fix did not even show the splits within 120 s
  under that load. A fix needs flow control by delay on replication and on forwarded chunks, which was not attempted. `completesEveryStandDownWhileTheSlowNodeStaysInSync` is expected to fail.
- **Limit.** A primary whose outbound traffic is delayed as well cannot be told from a crashed one, and its attempts are `interrupted`.
- **Test.** `SlowNodeResyncTest.completesEveryStandDownBesideBulkTraffic`.
- **Review of `StormTest`'s fitted limits (T4).** A protected delta on a full link now loses 1.6% to background flows, so the original limit of 5% is back. On busy nodes it loses 1.3 s at 300 MB
  and 1.5 s at 1,200 MB. That limit of 2 s is still fitted, but now also holds for 16 times the size, which shows that background flows take no share of the rate.
