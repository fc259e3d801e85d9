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
- **Open.** A member of the first recovery that keeps running through the second, cut off, votes without the check, and can win a later election
  (`runningMemberThatIndependentRecoveryGaveUpWinsNoElection`, expected to fail). ZooKeeper's votes have no field for the IDs. Sending every leaderless member through
  admission would make ordinary elections wait for all members, and a paused one would still vote first. Neither was built.
- **Tests.** `EmbeddedMemberTest.holdsNoElectionWithMemberThatIndependentRecoveryGaveUp` and `memberOfEarlierRecoveryAdoptsLaterOneThatContinuedIt`.
