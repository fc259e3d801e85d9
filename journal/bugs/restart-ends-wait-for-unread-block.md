# A restart during a drain deleted the only intact copy of a block

- **Found by** a model, from reading [an earlier fix](move-deletes-unread-block.md), and reproduced in the replication simulator.
- **Symptom.** A move kept two old members that could not read a block which the new replicas had lost. They restarted, and deleted their copies.
- **Cause.** Only the in-sync set kept them, and only the primary's memory kept them in it. A member that is down leaves that set.
- **Fix.** The placement names such nodes (`unreadNodes`, feature level 2). They count as holders and rejoin, and the members retain their logs for them, because an image proves no version of the block.
  A primary that outlasts the move ends the record once it has read its whole copy without an error, or when the node is removed or wiped.
- **Cost.** One read of the group after such a move. The drain waits for every lost block of the group, even one that the old member has lost too. Stopping the node no longer ends it; `node remove` does.
- **Not covered at first.** A node that was already down when it was replaced was not recorded, which [could lose the block](replaced-node-deletes-only-intact-block.md).
- **Rejected.** A kept copy: it follows no primary, so after further writes it could not supply the block. Storing the addresses: there can be 65,536.
- **Tests.** `RepairTest.moveKeepsRestartedMembersWithTheOnlyIntactCopiesOfABlock` and `stoppedMemberWithAnUnreadableBlockRemainsAHolderUntilItIsRemoved` failed before the fix.
