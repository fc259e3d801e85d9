# Members that a second region recovery had given up won a later election

- **Found by** an independent, model-run test of the core.
- **Symptom.** A region was recovered twice, the second time from members that had missed the first, and an emptied one. The members of the first returned during a
  power loss, won the election, and the groups served the history that had been given up.
- **Cause.** Both recoveries started generation 1, so the members compared zxids of two unrelated histories.
- **Fix.** Each generation gets a random ID in the database, before any node serves from it. Restarted members report their IDs, and hold no election unless the newest
  history has all of them. The operator moves the given-up databases away.
- **Rejected.** Following the majority is wrong if the emptied member's old disk returns too. A generation from the wall clock does not fit into ZooKeeper's epoch.
- **Cost.** The region waits for an operator in that case, unless the members return while it has a quorum. So it does if a member logged an ID that was never committed,
  and then stayed away until a restart of the others.
- **Limit.** Recoveries by 0.2.0 get their IDs only once this release runs on that database.
- **Same mistake.** A member of the first recovery that kept running through the second, cut off, voted without the check. It could win a later election. As a follower it could
  synchronize by zxid, which in a test left a mixture of both databases. Votes have no field for the IDs, so a member that has any now asks each election's winner for its own before it follows.
  If one is missing, its server stops and goes through admission. Sending every leaderless member through admission was rejected: ordinary elections would wait for all members.
- **Cost of that.** In a recovered region, each election takes one more request, and is repeated if the winner does not answer it within 1 s.
- **Tests.** `EmbeddedMemberTest`: `holdsNoElectionWithMemberThatIndependentRecoveryGaveUp`, `memberOfEarlierRecoveryAdoptsLaterOneThatContinuedIt`,
  `runningMemberThatIndependentRecoveryGaveUpWinsNoElection` and `runningMemberCopiesDatabaseOfQuorumOfIndependentRecovery`.
