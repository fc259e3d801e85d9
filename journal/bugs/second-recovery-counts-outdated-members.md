# `group recover` counted members that a region recovery had shown to be outdated

- **Found by** an independent, model-run tester of recoveries.
- **Symptom.** A region recovery restored an in-sync set with two outdated members. The third won the comparison, and died before they had caught up.
  `group recover` then continued from the two, said "loses nothing", and lost 400 MiB of acknowledged writes.
- **Cause.** The comparison ended the recovery's phase, and the outdated copies were still marked complete.
- **Fix.** A recovery that may have lost no data now records the end of the newest log too, as one that accepts a loss did. Until two members hold it, a shorter copy counts
  neither for `group recover` nor for another comparison. The status names an emptied member that stalls such a comparison.
- **Same mistake.** The comparison after a region recovery passed over a damaged newest copy for two intact but outdated ones, which then served old data. A model found this by reading,
  and reproduced it in the simulator. The highest log now wins there, damaged or not. If its entries are unreadable, the group waits for an operator, and the status names that member.
- **Cost.** In that interval, a member that lacks only entries which were never committed does not count either, so losing the winner needs `--accept-data-loss`.
- **Tests.** `RecoveryTest`: `doesNotCountMembersThatARegionRecoveryHasShownToBeOutdated`, `resumesWhenOnlyCurrentMemberRestartsAfterRegionRecovery`.
  `RepairTest.regionRecoveryDoesNotPassOverDamagedCopyForOutdatedOnes` and `namesDamagedCopyThatStallsGroupAfterRegionRecovery`.
