# A replaced node could not supply its block to its replacement (partly open)

- **Found by** a model tester, on four nodes, while testing [an earlier fix](replaced-node-deletes-only-intact-block.md).
- **Symptom.** The replacement was the preferred replica, and became the primary after 30 s. The replaced node returned with the only intact copy of a block, and stayed out of sync. The block read as `EIO`. Nothing was deleted.
- **Cause.** The replacement's log and tracked changes begin at its image. It could send only a full image, which proves no version of the block, so the receiver refused it. The earlier tests listed the replacement last.
- **Fix.** A listed primary does not return its role to the preferred replica while a node in `unreadNodes` is out of sync.
- **Cost.** Such a group's primary stays on another node than the controller prefers.
- **Open.** A failover or a drain can still make the replacement the primary. A restart of its node ends that. A handover after a refused image would cover it, but needs a limit for the case in which no member has the log, and was not built.
  The tester also saw refusals log `invalid chunk` with a stack trace, which was not examined.
- **Tests.** `RepairTest.replacedNodeSuppliesALostBlockAlthoughItsReplacementIsPreferred` failed before the fix. `replacedNodeSuppliesALostBlockAfterAFailoverToItsReplacement` is expected to fail.
