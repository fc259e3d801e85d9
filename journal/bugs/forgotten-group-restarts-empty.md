# A group that a region recovery had lost started again empty

- **Found by** an independent, model-run tester of recoveries.
- **Symptom.** The peer announced the group, and it started from two empty copies while its only holder was still booting. That copy was kept, but the group
  had no active region until an operator accepted a loss of data.
- **Cause.** Such a group looks new, and a new group waits only 3 s for a silent node.
- **Fix.** No group is placed while all the region's earlier groups still wait for its storage nodes.
- **Rejected.** Removing the 3 s timeout: in a region that was ever recovered, one stopped node would then block every new group.
- **Limit.** If the recovered configuration has no group at all, nothing waits, and a lost group still starts empty beside its kept copy.
- **Cost.** `group apply` of a new group is refused during that wait.
- **Test.** `MaintenanceTest.placesNoGroupWhileRegionRecoveryAwaitsStorageNodes`.
