# A node that was replaced while down deleted the only intact copy of a block

- **Found by** a model, from reading [an earlier fix](restart-ends-wait-for-unread-block.md), and reproduced in the replication simulator and on four real nodes.
- **Symptom.** A block was damaged on two replicas while the third was down. Another node replaced the third, which deleted its intact copy when it returned. No replica of the region then had the block.
- **Cause.** An image carries a lost block, so the replacement joined the in-sync set and the move ended. `unreadNodes` recorded only in-sync members whose read had failed, and nobody had asked the stopped node.
- **Fix.** While the primary knows of a lost block, it records every former replica that is not a running member. A full image reads every block, so the record precedes the replacement's admission.
  The node rejoins when it returns, supplies the block, and then deletes its copy. A wiped one also leaves `formerReplicas`, or it would be recorded and dropped in a loop.
- **Cost.** None for a group without a lost block, and the replacement joins as early as before. Otherwise the members retain up to 4 GiB of log, and the node's drain waits, until every lost block is repaired or overwritten, or the node is wiped or removed.
  That includes a node that has lost the block too, and was only restarted during its move.
- **Not covered.** A region below feature level 2, which cannot store the record.
- **Tests.** `RepairTest.replacementOfStoppedNodeKeepsTheOnlyIntactCopyOfABlock` had been expected to fail, and now requires the repair of all three replicas. `replacedNodeIsNotAwaitedOnceItCannotSupplyALostBlock`, `wipedFormerReplicaIsNotRecordedAgainForALostBlock` and `moveEndsIfEveryReplicaHasLostABlock` check that the wait ends.
