# A cut between two nodes hung takeovers and clients, and doubled the link rate

- **Found by** independent, model-run tests of the recorded history, of suspected faults of the core, and of lag and status.
- **Symptom.** With all nodes ready, takeovers stayed `queued` and NBD requests got no reply while the caller could not reach the primary. A node that could not
  reach the link's coordinator became a second one, and the region sent 1.85 times `link_rate`.
- **Cause.** Every protocol resent on the direct connection only.
- **Fix.** `RelayingNetwork` sends calls, client queries, server orders and link credit through a node that reaches both ends. It finds one by probes, which run only
  while a message or a choice of coordinator needs the route. A node that no other reaches, but that keeps its ZooKeeper session, learns so from `IsolationDetector`,
  fails its readiness probe and gives up the controller's role.
- **Cost.** Two more message types. A relayed message takes one more hop and one more copy. A route has one relay at most. Each shard sends and forwards one small probe every 2 s.
- **Tests.** `PairCutTest`, `IsolationDetectorTest`, `ZooKeeperRegionTest.givesUpControllerRoleWhileIsolated`, `LinkSchedulingTest.keepsRateWhenOneNodeCannotReachTheCoordinator`.
