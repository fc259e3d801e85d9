# No replica could be rebuilt while every remaining one had a damaged index

**Found by** reading the journal (row S17). It takes damage on two disks at once, or on the last one. No read was wrong.

**Cause.** An image is the merged content of each layer, and a damaged index hides which addresses its run holds. The group never regained its copies.

**Fix.** The image names the unreadable ranges. The copy stores each as a segment whose index fails its checksum, so it fails the same reads with no new file
format, and is installed as damaged, so nothing is rebuilt from it. Such an image must not displace a copy that may hold the range:

- It goes only to an empty replica, and only if every in-sync member is known to be damaged or empty. The first design lacked the second condition, and would have
  gone on without an intact member that was merely down.
- While the primary is damaged, a move does not remove the old member.

An independent, model-run test then found that one damaged data block, or a missing base file, still stopped the image: a replica that is marked as damaged repairs no
block, so it never records one as lost. Such blocks now count as unreadable ranges too.

A missing or truncated checksum file was skipped one page at a time: 524,288 failed reads for its 1 TiB partition, whatever the disk's size. The scan now skips from the file's end
to the partition's (`skipsRestOfPartitionAfterEndOfChecksumFile`). The unreadable range is the same.

**Rejected.** Lost-block markers for the range would make the copy count as intact, and the range can span terabytes. Reading the range from a replica whose damage is
elsewhere needs a repair protocol for extents.

**Cost.** The copy is no better than its source: its folds stop at the damage too. A damaged fence page makes the rest of its run unreadable in the copy.
A move or a drain of such a group waits, as it did before.

**Tests.** `UnreadableRangesTest`, and four cases of `RepairTest` from `wipedReplicaIsRebuiltAlthoughEveryIndexIsDamaged` on.
