# Lost blocks in backups

One flipped byte in the same block of all three replicas made a backup useless. The export wrote nothing, a restored group
retried the block forever and stayed `seeding`, a copy never ended, and the comparison with the fork, which a copy waits for,
never ended either. A restore in place blocked the mirror and so held the group's writes.

The copies must go on, and what they lack must never read as data, also after a takeover, a later backup or a rebuild.

| Option | Verdict |
|---|---|
| Copy zeroes and print a warning | A restore as a group returns before it has read anything, so nobody sees the warning, and a database reads plausible zeroes |
| A table of lost ranges in the replicated state | Every write would have to edit it, and every snapshot, delta, backup and clone would need its own version. It is also unbounded |
| Copy the damaged bytes with their old checksum | The receiver cannot tell that from damage in transit, and every scrub starts a repair |
| A marker block | Chosen. Layers, deltas and rebuilds carry it unchanged, and an overwrite ends it |

Only the last was built. A marker made of content alone would turn a guest's block with that content into an I/O error, so the
marker also has a checksum that its content cannot have. Checking for it costs one integer comparison per block.

Two things in the existing record of lost blocks had to change. It kept one layer per address, so a comparison that reads the
block through both the fork and the backup would have evicted each answer with the other. And it did not remember who had
refused the block, so the first read after an intact replica returned would still have called it lost.

A live block that is lost before it is mirrored still blocks the mirror: the standby has an older, readable version of it.
