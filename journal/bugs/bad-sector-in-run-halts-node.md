# An unreadable sector in a packed run halted the node at every repair

Found by a model tester of 0.4.0, with `bad_sector_in_run_halts_node`. The scrub found the sector, and the repair exited with `cannot write`.

**Cause.** Blocks in runs are not aligned, so a write of one block covers parts of two pages.

**Fix.** `DiskBlockRepair` writes adjacent blocks at once, which covers the page between them. If an unreadable page also holds other bytes, the range is copied from another replica. Zeroing those bytes was rejected: they may be an index or a log header, and may be readable again later.

**Test.** `ReadErrorTest.repairReplacesPageThatTwoBlocksShare` and `repairLeavesPageThatHoldsOtherBytes`.

**Cost.** A read that meets only one of the two blocks causes an image of 2 MiB, for which the replica leaves the in-sync set.
