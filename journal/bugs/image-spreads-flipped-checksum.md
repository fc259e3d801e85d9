# An image replaced both intact copies of a block whose checksum had a flipped bit

- **Found by** a model tester, with `image_with_flipped_checksum_replaces_intact_block`.
- **Symptom.** A region restarted with two old disks, and one bit of a block's checksum entry was flipped on the third. After the rebuilds, the block read as `EIO` on all three.
- **Cause.** The receiver looked only for a block with the sender's CRC32C, which was the damaged value.
- **Fix.** If the sender's bytes match their second checksum and equal an intact block of the receiver, the image gets the right CRC32C. The sender is then repaired from it.
- **Cost.** None.
- **Open.** A flip in the second checksum. The sender zeroes such a block, and the receiver's looks like an earlier version with the same CRC32C, which file system metadata has.
  Substituting it could serve stale data, and keeping it would [stop the group](old-disks-with-lost-block-stop-group.md). Neither was built.
- **Tests.** `RepairTest.imageWithDamagedChecksumReplacesNoIntactBlock` failed before the fix. `imageWithDamagedSecondChecksumReplacesNoIntactBlock` is expected to fail.
