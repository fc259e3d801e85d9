# A region whose disks all hung kept its lease, and was never taken over

- **Found by** reading: the manual admitted it. The simulator reproduced it.
- **Cause.** A renewal needed only ZooKeeper's `sync`, which touches no disk.
- **Fix.** No node renews while fewer than two storage nodes run without a hung disk, because no group can commit then. This also covers ZooKeeper members without storage that outlive the storage nodes.
  If ZooKeeper's own disks hang, the write that publishes a hung disk should end the quorum at `syncLimit`; that was not run.
- **Rejected.** Each node stopping for its own disk: one gateway would keep the lease alive.
- **Cost.** A node with one hung shard counts as hung. That can lead to a takeover of healthy groups only if the link is cut too. Hung disks are published from feature level 2 on, and an idle node does not notice one.
- **Tests.** `WitnessScenarioTest.takesOverFromARegionWhoseDisksAllHang`, with `oneHungDiskDuringACutCausesNoTakeover`. `CatalogRollbackTest.countsOnlyRunningStorageNodesWhoseDisksAnswerForTheWitness` has the real count.
