# An image replaces the only intact copies of a block (open)

Found by the model that fixed [the discard of such a copy](discard-deletes-only-intact-block.md), from a model tester's lead. `image_replaces_only_intact_block` is that bug's script with a group of 64 MiB, so that images fit, and with bits flipped on the primary only.
After a restart with both followers rolled back by one write, the group serves, but no node has the two flipped blocks, which both followers had intact. 0.4.0 does the same. It takes three disk faults.

**Cause (read, not traced).** A follower that trails and is receiving an image refuses a `RepairRequest`. The primary then counts the block as lost, and `Primary.startExport` lets a lost block pass into images that replace nonempty copies.

**No fix was attempted.** Withholding the image keeps the block, but leaves the group down, and an operator then needs a way out that `status` names.
Repairing from the outdated copy needs proof that the block has not changed since, which a CRC32C does not give.

**Test.** `RepairOnHalfFullVolumesTest.keepsAnIntactCopyOfABlockIfTheRolledBackDisksHaveSpace`, expected to fail.

**Cost.** None yet.
