# Two old disks that hold a lost block stop the group (open)

- **Found by** a model tester, with `flipped_bit_with_old_disks_stops_group`.
- **Symptom.** A region restarted with two old disks, and one bit of a block was flipped on the third. Both followers refused their images, so the group served nothing, and the block could not be overwritten.
- **Cause.** Since [this fix](image-replaces-only-intact-block.md), a receiver keeps a copy that may have the lost block. Nothing lets one of two such receivers go on.
- **Not attempted,** for lack of time. The primary would have to know that the other follower has every such block too, or it would replace the only copy of one.
- **Way out.** Start one of the two with an empty disk. The other still keeps its copy.
- **Tests.** `RepairTest.groupServesWhileTwoOldDisksHoldItsLostBlock` is expected to fail. `groupServesOnceOneOfTwoOldDisksWithItsLostBlockIsWiped` checks the way out.
