# One node without the link and ZooKeeper ended the RPO bound

- **Found by** a model tester of 0.4.0: `node_without_zookeeper_ends_rpo`.
- **Showed as** `cut` after 55 s for the groups that a standby node led, and as held writes and splits for an active node.
- **Cause.** Only the primary proposed a handover, which needs ZooKeeper, and its followers saw no failure because it answered their heartbeats.
- **Fix.** A primary without ZooKeeper sends `HandoverRequest`, and the successor proposes the change. Heartbeat replies say whether a node has ZooKeeper. A node of 0.4.0 says nothing, and gets no request.
- **Also.** No role is handed to a node without ZooKeeper, which would never learn of it: the return to the preferred primary would have stopped the group once the link healed. A full primary no longer ignores a handover for the link.
- **Test.** `PartialLinkFaultTest.replacesAPrimaryWithoutLinkAndCatalog`.
- **Cost.** One field in each heartbeat reply.
