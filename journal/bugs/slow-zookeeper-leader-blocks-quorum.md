# A ZooKeeper leader with a slow disk left its region without a quorum

- **Found by** an independent, model-run test of slow disks, which saw it once. It repeats if a member whose syncs take 17 s wins an election.
- **Symptom.** The region had no quorum for 70 s, so nobody could remove the slow node from the in-sync sets, and the lag passed the RPO.
- **Cause.** A new leader syncs four times before it serves. Its followers gave up after 2.5 s, but a few milliseconds apart, so each found the leader and the
  other follower to be a quorum, and joined it again.
- **Fix.** A member that has failed to synchronize with a leader does not join that leader again for 4 s. The others then elect one of themselves. The rule only
  discards votes, so it cannot elect a member that ZooKeeper would not.
- **Failed attempt.** Discarding only the votes passed the test, but not on real processes: the stuck leader's answers still counted as a better candidate, and
  interrupted the election's final wait each time.
- **Cost.** A follower whose synchronization with a healthy leader fails rejoins 4 s later.
- **Tests.** `EmbeddedMemberTest.electsAnotherLeaderWhileWinnersDiskHangs`, and `StuckLeaderElectionTest` for the final wait.
