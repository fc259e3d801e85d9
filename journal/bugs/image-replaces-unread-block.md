# An image replaces the only intact copy of a block during its read errors (open)

- **Found by** a simulator test that was written for [the lost markers](read-error-stores-lost-markers.md). It has not been run on real processes.
- **Trigger.** A block is wrong on two replicas. The third gets read errors for that sector, which it shares with a block that the others can supply.
- **Effect.** That repair cannot write over the sector, so it asks for an image of the range. The image has the source's wrong block. When the errors end, no intact copy remains.
- **Tried.** Withholding the image while a peer's refusal is for a failed read. The receiver then leaves the in-sync set, its refusals no longer count, and the image follows 10 s later. Waiting for it too would keep a replica with a really bad sector out of sync for good, and could mark the primary as damaged.
- **Fix to try.** The receiver keeps its own bytes for a block that arrives as damaged, as a rewrite does with `UnreadBlocks`.
- **Cost** of leaving it: one block, after three faults in the same block.
- **Test.** `LostBackupBlockTest.imageDoesNotReplaceOnlyIntactBlockDuringItsReadErrors`, expected to fail.
