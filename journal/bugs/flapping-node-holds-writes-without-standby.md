# A flapping active node kept writes held while the standby had no quorum

- **Found by** an independent, model-run tester of the fix in [slow-standby-failover-ends-bound.md](slow-standby-failover-ends-bound.md), which introduced it.
- **Symptom.** With three of five standby nodes killed, and an active node paused for 4 s about every 37 s, that node's `enforce` groups acknowledged no write from 56 s on.
- **Cause.** `PeerSilence` restarts on each new primary. Without a report, any two heartbeats selected the 50 s timeout instead of 15 s, and no primary lasted 50 s.
- **Fix.** The 50 s timeout also requires heartbeats from two reported replicas, or from a majority of the peer's nodes. Nothing changes for a standby of three nodes.
- **Cost.** With half or more of a larger standby's nodes down, a slow change of its primary can end the bound after the shorter timeout.
- **Left open, and fixed by [the replicas' poll](../rpo-suspension.md).** The silence does not survive a change of primary. Writes stay held while primaries change more often than the timeout, which is still 50 s if a group has no quorum in a standby region with most nodes running.
- **Rerun.** The tester's case still fails on real processes: two of the node's five groups stayed held. Their last report may list both running standby nodes, which selects the 50 s timeout.
- **Test.** `PartialLinkFaultTest.acknowledgesWritesWithoutStandbyQuorumWhilePrimariesChange`. `acknowledgesWritesWhilePrimariesChangeAndMostStandbyNodesRun` covers the rest.
