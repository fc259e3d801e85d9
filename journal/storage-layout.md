# Storage layout: shared log, runs and a sparse base

This is the first design. storage-write-path.md replaced its checkpoints and folds.

## Problem

A shard holds thousands of groups. Snapshots must be free, a 200 GB overlay must stay off the heap, and one stalled group
must not pin the log that all share. An earlier experiment had measured packed overlays at 1.6 s against 6.3 s for sparse
ones (1 GiB of random blocks), so overlays are packed runs and only the base is sparse.

## Decisions

**Unapplied entries at a checkpoint.** The first design appended them again to the new segment, on the event loop. It was
rejected before it was built: a stalled group's entries would be copied at every checkpoint, and replay would have to
handle duplicates. Instead the manifest names their positions, which keeps an old segment for one more checkpoint. Entries
that are still unapplied then move to per-group archives, the same code that retention for an absent replica needs.

**Fold condition.** The first design also required a frozen root. That is unnecessary: a fold is safe whenever the durable
manifest has the run in the root, because the run then hides the half-written blocks after any crash.

**Checksum entries of 8 bytes.** With 4 bytes and 0 for a hole, one data block in 2^32 would look like a hole, and the
target has 5 x 10^11 blocks.

**Fence pages.** One fence table per run would be about 5 MB for 200 GB, reloaded on each cache miss. Pages of 128 fences
with their own checksums bound a miss to 3.5 KiB.

**Segment reuse.** `StorageBenchmark`, old and new alternately, on a shared 32-vCPU VM at load average 40 to 80:

| | New files | Reused files |
|---|---|---|
| 4 KiB, 1 per sync, per second | 1,623; 733; 701 | 1,816; 1,091; 1,219 |
| 4 KiB, 256 per sync, per second | 55,192; 43,142; 39,071 | 53,972; 48,039; 45,596 |
| 1 MiB, 32 per sync, MB/s | 479; 459; 471 | 623; 498; 457 |

Only the first row is better in every pair; the others are within the noise. Reuse was kept for it. Zero-filling new
segments was not tried, because it costs an idle node space and start-up writes.

## Other measurements

Folding 1 GiB ran at 690 to 862 MB/s over seven runs. With 10,000 groups that each wrote one block and have 1,000 bytes of
state (one run, load average 54), checkpoint and folds took 5.8 s, the manifest had 12.4 MB and reopening took 0.72 s.
The longest delay of the event loop was 600 ms. It has not been profiled.

## Headroom

The disk was measured earlier, unloaded, at 2.3 GB/s for new files. Every byte is written twice before it is in a run, so the
limit for sustained writes is about 1.15 GB/s (derived), and we reach about half of it on a loaded machine. Not tried:
folding a root's memtables straight from the log, overlapping a batch's write with the previous sync, direct I/O, and
removing the second copy in `BlockReader`.

## Testing the tests

The model test passed at its first run, so 14 bugs were planted one at a time: omitted file and directory syncs, folding
runs that are not yet durable in the root, folding during an export, stamps without the segment number, ignoring a
truncation during a checkpoint, and releasing live files. It caught 13 within 37 seeds. The survivor, at 400 seeds, was the
sync that recovery makes before ending a segment; it needs a process crash and then a power loss within recovery, and now
has a test of its own.

Directed tests found two real bugs. An idle group kept its retained log on a full volume, because only changed groups are
captured. And the substitute for hole punching wrote unaligned blocks, each of which allocated the next block for the
following seek to find: it wrote 51 GB before the test run timed out.
