# After ZooKeeper started from old media, a replica that had kept running overwrote newer writes

- **Found by** a model developer, by reading. The simulator reproduced it.
- **Symptom.** n3 was cut off and left the in-sync set. n1 and n2 acknowledged writes, and restarted with a catalog that still listed n3's boot. n3 became the primary, and no copy was kept.
- **Cause.** A running member leads without a log comparison, and only a comparison recorded a gap. The removal of n3 had changed no term, so no disk showed that the catalog had gone back.
- **Fix.** A copy stores its placement's version. If its node starts with an older one, and a member still runs, the copy is kept and named. A member that alone has not restarted also skips a random number of terms, because the others may have used the next one.
- **Rejected.** Keeping a copy whose applied entries conflict with the primary's: after a restart, the newest writes are only logged, like uncommitted ones. A comparison whenever a restarted member has a longer log: two crashed nodes would then hold writes and fence clients.
- **Cost.** One small log record for each change of a placement, from feature level 2 on. The group continues from the outdated member, as after any start from old media, until `group recover` chooses the kept copy.
  A node that starts once the version has risen again is rebuilt; the first one to start has kept its copy.
- **Test.** `RecoveryTest.keepsNewerCopiesWhenCatalogFromOldMediaListsMemberThatStillRuns`.
