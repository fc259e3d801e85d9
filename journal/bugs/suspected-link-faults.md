# Two suspected faults of the link that break no promise

**A lag of 20 s at an RPO of 10 s, with one node in each region cut from the link.** An independent, model-run test reported it. The bound held: a new primary does not know when the last write was
acknowledged, and takes its own start, so it overstates the lag of a held group. `PartialLinkFaultTest.keepsHoldingWritesWhenOneNodeInEachRegionLosesItsLink` shows that no write is
acknowledged, for 21 offsets between the two faults. Capping the figure at the RPO during enforcement was rejected: a write whose commit stalls just as enforcement begins would then be understated.

**The failure of one busy shard's connection is detected only after 32 s.** That is the failure detector's limit in the simulator, which can drop a connection's messages and keep it open.
The real transport closes a connection whose frames stay unanswered for 3 s (`ConnectionTimeoutTest`). While it is closed, `RemoteNode.findUsableMailbox` sends no heartbeat of that shard over the
node's heartbeat connection, so the detector needs 2 s more. This follows from reading; it was not run on real processes.
