# A slow disk in the standby still ended the bound

- **Found by** an independent, model-run test of the fix in `slow-standby-disk-looks-like-a-cut.md`: with syncs of 11 s on one node, a takeover lacked 30 s of writes at an RPO of 20 s.
- **Cause.** After a short lapse of the lease, the standby's answer waited for a confirmation round, and a follower confirms one only after its sync. The lease's return did not release it.
  A new primary is silent for as long, until its first commit. After 20 s of silence the sender ended enforcement.
- **Fix.** Whatever waits for the lease runs when the lease returns, which also serves reads and statuses. While two of the standby's replicas send heartbeats, the sender allows 55 s of silence.
- **Cost.** A standby whose nodes run but cannot answer, or a one-way link, ends enforcement after 55 s instead of 20 s. That holds writes only at an RPO below the default.
- **Not examined.** The same test once saw a ZooKeeper member with a slow disk win an election, after which its region had no quorum for 70 s.
- **Tests.** `BatchedHeartbeatTest.readsAsSoonAsALapsedLeaseReturnsAlthoughNoRoundIsConfirmed`, `PartialLinkFaultTest.holdsWritesWhileTheStandbysNewPrimaryAwaitsASlowCommit`.
