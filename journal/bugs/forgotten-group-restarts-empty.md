# A group that a region recovery had lost started again empty

- **Found by** an independent, model-run tester of recoveries.
- **Symptom.** The peer announced the group, and it started from two empty copies while its only holder was still booting. That copy was kept, but the group
  had no active region until an operator accepted a loss of data.
- **Cause.** Such a group looks new, and a new group waits only 3 s for a silent node.
- **Fix.** No group is placed while all the region's earlier groups still wait for its storage nodes.
- **Rejected.** Removing the 3 s timeout: in a region that was ever recovered, one stopped node would then block every new group.
- **Gaps in that fix,** found by reading. If the recovered configuration had no started group, nothing waited. A placement that is created before any group has resumed, or that the recovery found
  unstarted, now has no timeout, and `group recover` ends its wait. A running node could also place a group before it had noticed the recovery, so each placement now reads the generation first.
- **Cost.** `group apply` of a new group is refused, or waits, until every storage node has answered. Each batch of new groups takes one more ZooKeeper write.
- **Tests.** `MaintenanceTest.placesNoGroupWhileRegionRecoveryAwaitsStorageNodes` and `firstGroupsAfterRegionRecoveryAwaitAllStorageNodes`;
  `RecoveryTest.newPlacementWaitsForSilentHolderUntilRegionRecoveryHasEnded` and the two after it.
