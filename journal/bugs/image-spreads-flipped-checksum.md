# An image replaced both intact copies of a block whose checksum had a flipped bit

- **Found by** a model tester, with `image_with_flipped_checksum_replaces_intact_block`.
- **Symptom.** A region restarted with two old disks, and one bit of a block's checksum entry was flipped on the third. After the rebuilds, the block read as `EIO` on all three.
- **Cause.** The receiver looked only for a block with the sender's CRC32C, which was the damaged value.
- **Fix.** If the sender's bytes match their second checksum and equal an intact block of the receiver, the image gets the right CRC32C. The sender is then repaired from it.
- **Cost.** None.
- **Test.** `RepairTest.imageWithDamagedChecksumReplacesNoIntactBlock` failed before the fix.

## A flip in the second checksum

- **Cause.** The sender zeroes such a block, and the receiver's looked like an earlier version with the same CRC32C, which file system metadata has.
- **Fix.** The image also has the second checksum of the bytes that the sender really stores. If those are the receiver's too, either the entry is damaged or the sender's disk has lost a write of the data.
  With a difference of one bit the receiver takes its own block. With more it keeps its copy, and refuses the image.
- **Cost.** One more field for each lost block. A lost write that kept the CRC32C passes as a flip with a probability of 2^-26, where the second checksum otherwise misses 2^-31, and only if no in-sync replica has the block.
  In the other cases of such a lost write, a receiver with the previous version now stays out of sync, which can [stop the group](old-disks-with-lost-block-stop-group.md).
- **Rejected.** The distance of one bit without the sender's bytes: a stale entry with a flipped bit would select [the previous version](image-replaces-only-intact-block.md). Always keeping the copy: one flipped bit would stop the group.
- **Tests.** `RepairTest.imageWithDamagedSecondChecksumReplacesNoIntactBlock` had been expected to fail. `LostBlockSearchTest` has one bit, two bits and the lost write.
