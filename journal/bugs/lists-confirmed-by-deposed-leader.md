# A deposed ZooKeeper leader could serve an outdated list of jobs or audit events

- **Found by** a model tester's reading. It was not reproduced on real processes.
- **Symptom.** For up to 2.5 s after an election, a node behind a partition could omit a job or an event that the new leader had stored.
- **Cause.** Both lists followed only a `sync`, [which a deposed leader answers](sync-confirmed-by-deposed-leader.md).
- **Fix.** Both first commit an empty transaction (`QuorumBarrier`).
- **Cost.** One ZooKeeper transaction for each list, each page of events, and each pruning of the trail.
- **Tests.** `ZooKeeperJobStoreTest.confirmsJobListWithQuorum` and `ZooKeeperAuditTrailTest.confirmsEventListWithQuorum` check that a list takes a zxid. No test deposes a leader.
