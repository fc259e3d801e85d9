# A recovery reused terms, and a returning node joined with abandoned entries

- **Found by** an independent, model-run test of maintenance and upgrade.
- **Symptom.** After `region recover` and `group recover`, the lost node returned, counted as in sync, and became primary. 17 of 40 later
  writes were gone.
- **Cause.** The recovery rolled the placement back, and terms rose by 1 from there. A follower takes equal terms and indexes for equal
  entries.
- **Fix.** `RecoveryFence` moves every placement into ZooKeeper's new generation, which is a term's high bits. A generation alone is not
  enough: old media start none, and two recoveries from the same disks start the same one. The term after each log comparison therefore also
  skips up to 2^24 terms, by the winner's random boot ID.
- **Cost.** Terms in the API are large after a restart of all members. A region recovery stops running groups too, until their logs are
  compared.
- **Limits.** Within one generation, uniqueness is probabilistic: about one in 16 million for each forgotten term. A new group's first term
  is 1 in generation 0, also if old media have forgotten the group. By reading, a member that ran through the recovery with an outdated view
  can store one failover in the moment before the fence; no test covers that.
- **Tests.** `RecoveryTest.rebuildsReturningNodeWhoseTermsTheCatalogHasForgotten`,
  `MaintenanceTest.movesOldAndNewPlacementsIntoGenerationOfRegionRecovery` and `RecoveryScenario`; planted bug
  `terms-reused-after-rollback`.
