# One zeroed page in a member's log emptied its catalog

- **Found by** an independent, model-run test of the code against its dependencies' documentation.
- **Symptom.** The member was ready with no groups, later became leader, and replaced the intact databases.
- **Cause.** ZooKeeper takes a partial record for the end of a file, continues with the next, and only logs a digest mismatch. A failed sync
  only caused an election.
- **Fix.** `ReplayVerifier` requires consecutive zxids within an epoch, and a matching digest at the first of each epoch; otherwise the
  database is set aside. Other digests are not compared, because a snapshot that is sent under load makes them differ for a while. A leader
  no longer sends old log files, and a failed sync halts the node.
- **Cost.** A follower that is more than 500 transactions behind gets a snapshot. Two damaged members of three need `region recover`.
- **Tests.** `MemberDirectoryTest` and `DurableSnapLogTest.reportsFailedSyncAsFatal`.

## A digest mismatch after a snapshot is transient

In an overloaded region of 160 nodes, all four members that resynchronized without a restart logged `First digest mismatch`, and kept serving.
That looked like a diverged database. The leader sends its tree while transactions commit, and omits the zxid at which it ended, so the
receiver compares digests while it applies those transactions again. `SnapshotUnderLoadTest` produced the message in 3 of 8 snapshots. Every znode's
content and metadata then equalled the leader's, as they did after 15 more snapshots. Forcing a new copy on a mismatch would repeat for as long as the load lasts.
