# A node that was replaced while down deleted the only intact copy of a range

- **Found by** a model tester, on four nodes. It is a variant that [the fix for a block](replaced-node-deletes-only-intact-block.md) did not cover.
- **Symptom.** A checksum page was zeroed on two replicas while the third was down. Another node replaced the third, which deleted its intact copy when it returned. 2 MiB then read as `EIO` in that region.
- **Cause.** Such damage marks a range and adds no lost block, so `UnreadCopies` did not record the absent node. An image with unreadable ranges admitted the replacement, which cleared `formerReplicas`.
- **Fix.** A damaged primary without a running undamaged member also records the absent former replicas. That condition holds whenever such an image starts. The node rejoins when it returns, and the others are rebuilt from it.
- **Cost.** As for a lost block. If the only undamaged member was merely down, the record ends after its return, the repair, and one read of the group.
- **Rejected.** Recording for every damaged primary: damage that an intact member repairs would cost that read too. A primary that `group rebuild` has marked records nothing, because its move already waits for an intact source.
- **Not covered.** A region below feature level 2, which cannot store the record.
- **Tests.** `RepairTest.replacementOfStoppedNodeKeepsTheOnlyIntactCopyOfARange` failed before the fix. `replacedNodeIsNotAwaitedOnceItCannotSupplyADamagedRange` and `replacedNodeIsNotAwaitedIfOnlyThePrimaryIsDamaged` check that the wait ends.
