# A flapping active node kept writes held while the standby had no quorum

- **Found by** an independent, model-run tester of the fix in [slow-standby-failover-ends-bound.md](slow-standby-failover-ends-bound.md), which introduced it.
- **Symptom.** With three of five standby nodes killed, and an active node paused for 4 s about every 37 s, that node's `enforce` groups acknowledged no write from 56 s on.
- **Cause.** `PeerSilence` restarts on each new primary. Without a report, any two heartbeats selected the 50 s timeout instead of 15 s, and no primary lasted 50 s.
- **Not fixed.**
- **Test.** `PartialLinkFaultTest.acknowledgesWritesWithoutStandbyQuorumWhilePrimariesChange`.
