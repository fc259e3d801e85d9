# The write path: the log is the data file

## Problem

A block was written three times: to the log, to a run at the next checkpoint, and in place into the base. Random writes
fell from 40,000 to 13,000 a second after a few seconds, and stopped for whole seconds. Reads blocked the event loop, and 20
backups made a read three times as expensive.

## Roofline

One run each of `fio` with 12 jobs on the one virtual disk (ext4 without a journal, mounted with `discard`), load average 5 to 9:

| Pattern | Measured |
|---|---|
| 1 MiB writes, a sync every 4: new files; overwriting | 1,599; 1,974 MiB/s |
| 64 KiB writes, a sync after each: new files; overwriting; `O_DIRECT` overwriting | 7,400; 6,100; 5,900 syncs/s |
| Random 4 KiB writes: overwriting; into holes | 29,800; 27,500 a second |
| Random 4 KiB reads; cold sequential reads | 31,300 a second; 1,048 MiB/s |
| Deleting 3 GiB of whole files; 192 MiB of scattered blocks | 1.3 s; 8.3 s |

Derived from these, for three replicas on that disk:

- 100,000 writes a second are 1.26 GB/s of log, in 12 logs whose batches hold at most 64 writes. That leaves room for an
  amplification of little more than 1.
- Folding scattered blocks in place allows 10,000 writes a second, or 5,000 with the standby on the same disk.
- A second copy halves sequential writes: about 280 MB/s at an amplification of 2, and 560 MB/s at 1.
- Deleting a file costs about as much as writing it, so files should be reused.
- `O_DIRECT` gains nothing, and would lose the page cache as the log's read cache.
- CPU is not the limit: a block is copied twice and checksummed once on its way to the log, a few microseconds.

## Options

These were compared by reasoning against the roofline. Only the last was built.

| Option | Objection |
|---|---|
| Larger checkpoints | Memtables and the replay after a restart grow with them |
| Adopt large writes by reference for good | Segments interleave groups, so one group would pin the others' garbage |
| No mutable base: all runs | Compactions of terabytes need as much free space, for every group |
| Re-rooting with undo runs, for backups | Every fold reads the base first, and a delta from the old fork needs another query |
| **Checkpoints write only an index; blocks leave the log later; one path index over the backups** | chosen |

A reference run is an ordinary run whose index points into other files, so merging, caching, repair and file holds stayed as
they were. Since the blocks stay in the log for four checkpoints, a rewrite can skip those that newer runs have overwritten.
This also answers whether bulk deltas should bypass the log: up to 528 MiB per shard they are written once during the storm
either way. A path around the log was not built.

## Results

`StorageBenchmark` on a tmpfs, 3 GiB per row, one run each at a load average of 18 to 32. The counts do not depend on the load.

| | Before | After |
|---|---|---|
| Random 4 KiB over 256 MiB: bytes written per byte; write calls per write | 2.54; 0.94 | 1.28; 0.04 |
| Random 4 KiB over 1 GiB: the same | 2.80; 1.56 | 2.14; 0.05 |
| Sequential, new addresses: bytes written per byte, before the last rewrites | 2.68 | 1.75 |
| CPU per cached 4 KiB read: no backup; 20 backups (the path index alone) | 7.8; 24.1 µs | 8.2; 8.1 µs |

`custody bench write --conditions split` on a quiet 32-core machine, alternating with the commit before "Leave blocks in the
log at a checkpoint, and copy them out later":

| Candidate | Row | Before | After |
|---|---|---|---|
| "Pad the log ahead of small batches", 9 s | Depth 1, median ms | 1.12, 1.14, 1.25 | 0.92, 0.69, 0.79 |
| | Sequential, MiB/s | 134, 228, 180 | 333, 230, 311 |
| | Random, per second | 51,800; 43,300; 42,800 | 26,900; 39,400; 32,500 |
| "Test slow background reads and outdated path indexes", 28 s | Random, per second | 27,800; 34,800; 36,000 | 45,200; 33,800; 35,400 |
| | Its slowest second, in thousands | 0, 0, 1 | 16, 2, 3 |

The second candidate also contains changes outside storage. The fixes for the last four mistakes below came after these runs.

## Mistakes

- **Skipping overwritten blocks in a fold made random writes slower than before.** The benchmark fills its disks sequentially.
  Under random overwrites, the fold of that data became single blocks in a sparse file: 30,000 requests a second, and up to
  40 s to delete the files. A fold now ignores scattered masks.
- **Padding under load.** Zeroes ahead of a small batch spare its successors an inode write. Under load small batches
  alternate with large ones, and amplification in the random row rose from 3.9 to more than 5. It now takes 32 in a row.
- **An idle shard is not an idle disk.** Its unpaced rewrite raised the median of depth-1 writes on another shard from 1 to
  8 ms. An idle standby on the same disk probably caused the slow seconds above, which mostly began 16 s after the cut. Idle
  rewrites are now paced for 60 s.
- **Readahead.** With 8 MiB of it, a cold survivor read 4.9 GB for a 2 GB storm. A log segment interleaves groups, which is
  the likely cause, so readahead is off there.
- **A fixed log size.** Six nodes on a 24 GB disk refused writes with 14.5 GB of replicas. The log now shrinks with the space.

In the 28 s runs of both versions, the disk delivered only about 500 MB/s for stretches of up to 10 s, at full utilization.
That is probably the host's sustained rate, and it would hold three replicas below 40,000 writes a second at any amplification.

## Testing the tests

Seven bugs were planted. The model test caught four within 16 seeds: no sync of a step, none of the index file, folding
runs that are not durable in the root, and trusting the base's count after a crash. Two got directed tests, which catch them:
not waiting for earlier reads, and keeping an outdated path index. The seventh only deleted a segment instead of reusing it.

`FlippedBitIT` waited after a rebuild until a block was in the base and in no run. After a reseed the backup holds that block
in the base and the live layer in a run, so the condition held only in the middle of the copy, and a faster copy made it fail.
It now waits for both copies.

## Not done

- One log per node instead of four would quadruple the batches. It is the likely way to 100,000 writes a second on one disk.
- A busy group and a light one share each sync. Fairness needs a limit on the busy group's bytes in flight.
- Packed runs are deleted, not reused.
