# A request's audit event stays `started` if its node fails (open)

- **Found by** a model's reading, and reproduced against ZooKeeper in a unit test.
- **Cause.** The event is stored before the request runs, and only the serving node's memory links it to the outcome. The event names neither its node nor that node's session.
- **Effect.** The trail does not say how the request ended. The groups' own events come from their logs, and are not lost with the node.
- **Options, by reading.** None was built.
  - Marking the event `interrupted` once its node's session has ended. That needs a stored field and a scan, and the outcome is still unknown: the request may have completed. For a group, `interrupted` is a known result.
  - Deriving the outcome from the request's record. That exists only for some routes, and is written by the same node at the same time.
  - Storing the outcome in the change's transaction. Most changes commit in a group's log, not in ZooKeeper.
- **Test.** `ZooKeeperAuditTrailTest.endsTheEventOfARequestWhoseNodeHasFailed`, expected to fail.
