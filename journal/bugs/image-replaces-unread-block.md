# An image replaced the only intact copy of a block during its read errors

- **Found by** a simulator test that was written for [the lost markers](read-error-stores-lost-markers.md). It has not been run on real processes.
- **Trigger.** A block is wrong on two replicas. The third gets read errors for that sector, which it shares with a block that the others can supply.
- **Cause.** That repair cannot write over the sector, so it asks for an image of the range. The image had the source's wrong block. When the errors ended, no intact copy remained.
- **Fix.** The receiver [looks for the lost block](image-replaces-only-intact-block.md) in its own copy, and refuses the image while it cannot read it. That also covers a source that was rebuilt during read errors on both others.
- **Failed first.** Withholding the image at the primary, while a peer's refusal was for a failed read. The receiver then left the in-sync set, its refusals no longer counted, and the image followed 10 s later.
- **Rejected.** A reference to the unread bytes, as a rewrite keeps with `UnreadBlocks`. They can be in the base, which the image replaces or a fold overwrites.
- **Cost.** With a really bad sector, the replica stays out of sync until the block is overwritten, or the node is drained or wiped. `status` says so.
- **Tests.** `LostBackupBlockTest.imageDoesNotReplaceOnlyIntactBlockDuringItsReadErrors`, which had been expected to fail, and `reportsReplicaThatMayHoldLostBlockUntilItsDiskIsReplaced`.
