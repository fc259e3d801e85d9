# A group was `protected` just before an automatic takeover split it

- **Found by** the simulator. The first response made its operator wait for the standby's contact too, which changed only the test.
- **Cause.** Each side counts only answers to its own queries. After a long cut the active side could get its answer first, and report `protected`, while the standby's period ran out.
- **Fix.** A standby reports when half of its period has passed, and the active side then says `peer_unreachable`. The simulator's earlier check is restored.
- **Rejected.** Restarting the period at each query: a peer without a quorum also sends queries. Reporting any silence: every failover of the active side would end `protected`.
- **Test.** `PeerRecordStatusTest.isNotProtectedWhileTheStandbyIsAboutToTakeOver`, which failed on 0.3.0.
