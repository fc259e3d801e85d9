# A replica that reached only ZooKeeper was never replaced

- **Found by** a model-run reading of the code.
- **Symptom.** Its groups kept two copies for as long as the cut lasted.
- **Cause.** The controller took a ZooKeeper session for a working node.
- **Fix.** Each node publishes the nodes that it cannot reach. The controller counts one as absent if most of the others list it. The same
  reading suspected moves that start while a group is degraded. Only repairs and drains do, and the source stays in the in-sync set until
  every listed node is in it (`FollowerSet.planInSync`), so no copy is dropped.
- **Open.** An index that is damaged on every replica still prevents a rebuild: `RepairTest.wipedReplicaIsRebuiltAlthoughEveryIndexIsDamaged`.
- **Tests.** `MaintenanceTest.replacesReplicaThatReachesOnlyZooKeeper`, which sets the published lists. No test cuts real processes off in
  this way.
