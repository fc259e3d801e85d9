# A node that was replaced while down deletes the only intact copy of a block (open)

- **Found by** a model, from reading [an earlier fix](restart-ends-wait-for-unread-block.md), and reproduced in the replication simulator.
- **Symptom.** A block is damaged on two replicas while the third is down. Another node replaces the third, which deletes its intact copy when it returns. No replica of the region then has the block.
- **Cause.** An image carries a lost block, so the replacement joins the in-sync set and the move ends. `unreadNodes` records only in-sync members whose read has failed, and nobody has asked the stopped node.
- **Why it is open.** A fix would record every absent holder while the group has a lost block, and retain the log for it. That is a new wait in the ordinary replacement of a dead node, and was not tried so close to the release.
- **Test.** `RepairTest.replacementOfStoppedNodeKeepsTheOnlyIntactCopyOfABlock` is expected to fail.
