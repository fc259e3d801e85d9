# The length of an extent or a block was taken for bytes of a disk

**Found by** independent, model-run tests of custody and resync, of backups, and of NBD clients (rows W14 and H13).

**How it showed.** A 16 MiB disk had 256 TiB or 1 EiB diverged. A drill had 100 GiB written after 512 bytes. A lost partial last block could
not be overwritten or trimmed.

**Cause.** An erasure covers the whole address space, and was counted in full. A drill copied 1 MiB of data and all holes between from its origin
for an unaligned write, or a read across a gap. A write that ended at the disk's end still read the rest of its last block.

**Fix.** Counts and comparisons clip zero extents to the disks. A label logged earlier is shown as at most the disks' size. A drill copies only the block
that it partly writes, and completes reads from the origin without storing them. A write that covers all that the disk has of a block reads nothing.

A comparison pairs disks by number, which gave `differing_bytes` 0 for equal blocks on different disks. A restore in place of a backup that numbers
its disks differently now counts all the data that it replaces. A stand-down still compares by number with its fork.

**Cost.** A drill's read across a gap fetches its whole range from the origin each time.

**Test.** `DiskBoundsTest`.
