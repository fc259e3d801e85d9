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

## Sustained writes: pacing, reuse and admission

With mirroring, eight 512 MiB disks took 12,300 writes a second on a quiet 32-core machine, and the slowest second was a tenth
of the median. The roofline is bytes: six replicas share the disk, each writes a block about twice, and so 48,000 writes a
second need over 2.3 GB/s. The disk does 1.5 to 1.8 GB/s on a few gigabytes that it overwrites.

### A scaled run

A full-size run needs over 50 GB. These runs used a quiet 8-core machine with 24 GB, a build with 24 MiB checkpoints, and
`bench write --rows random_write --disk-size 40MiB --runtime 60s`, which keeps the ratio of working set to log of 213 MiB disks.
Each figure is one run. From "Warm up the standby before the mirroring rows" on, the warm-up is also longer.

| Version | Writes a second | Slowest second / median | Device bytes per byte | Discards, MiB/s |
|---|---|---|---|---|
| Before | 25,900; 25,200; 26,700 | 0.58; 0.53; 0.57 | about 12 | 400 to 950 |
| "Pace rewrites, deletions and admission gradually" | 23,900 | 0.62 | 11.8 | 200 to 950 |
| "Compact lazily while a shard is busy" | 30,500 | 0.61 | 10.7 | 300 to 600 |
| Spare log segments kept when space is not ample | 28,700 | 0.47 | 11.1 | 20 to 100 |
| The same without reuse of runs | 25,600 | 0.66 | 10.4 | |
| A pool of five checkpoints instead of eight, with later changes | 22,700 | 0.78 | 10.9 | |
| "Bound the bulk data that postpones rewrites" | 36,700; 27,400 | 0.78; 0.79 | 11.4; 11.4 | 50 to 200 |
| The same without reuse of runs | 27,100 | 0.66 | 10.4 | 400 to 750 |

Two runs of one version differ by a third, so the gain in rate is not established. Pacing alone gained no rate. The slowest
second rose in the last versions, but the longer warm-up accounts for part of that: it had often been among the first three.
Reuse removes most discards and won both pairs, once narrowly. It costs space (10.9 against 8.5 GB), and the device counts 7 to 10% more
bytes with it, for a reason that was not found.

### Compaction policy

A model of expected run sizes under uniform overwrites gave these bytes per byte of log, as reclaim + compaction, with the
most runs in a layer. It is a calculation, not a measurement.

| Policy | 416 MiB per shard | 832 MiB | 2 GiB |
|---|---|---|---|
| Merge 4, at 1.5 bytes per byte of log | 0.24 + 0.22 (4) | 0.49 + 0.62 (7) | 0.73 + 1.35 (11) |
| Merge 4, pace 1 at 12 runs | 0.24 + 0.22 (6) | 0.49 + 0.60 (9) | 0.73 + 1.01 (19) |
| The same, planned at a group's turn | 0.24 + 0.23 (5) | 0.49 + 0.54 (8) | 0.73 + 0.86 (16) |
| Merge 12, pace 1 at 36 runs, planned at its turn | 0.24 + 0.08 (13) | 0.49 + 0.28 (18) | 0.73 + 0.55 (26) |
| Merge 16, pace 1 at 48 runs, planned at its turn | 0.24 + 0.06 (17) | 0.49 + 0.21 (23) | 0.73 + 0.47 (33) |

A busy shard uses nearly the fourth. The fifth gains under 4% of all bytes, and every run costs a read one more index lookup.

### A limit on uncommitted bytes

The same machine, 32 MiB checkpoints, one run each, with and without the limit of 2 MiB:

| | Link cut: without; with | Mirroring: without; with |
|---|---|---|
| Light groups' p99 alone, ms | 3.6; 4.2 | 5.3; 5.5 |
| Beside 1 MiB writes at depth 16, ms | 88; 27 | 165; 69 |
| That writer, MB/s | 255; 214 | 151; 109 |
| Eight such writers: MB/s; longest write, s | 234, 5.6; 263, 2.1 | 112, 7.7; 101, 4.0 |
| Beside 4 KiB writes at depth 32, which never reach the limit, ms | 10.4; 10.2 | 24; 31 |

The limit takes 16 to 28% from a sequential writer that has neighbours, and cuts their p99 to about a third. It was kept,
and does not apply to a group that writes alone. On the 32-core machine, with the link cut, the p99 was 7.1 ms alone, 5.6 beside
the 4 KiB writer and 11.9 beside the sequential one.

### Smaller changes

| Change | Effect |
|---|---|
| A shortage of space slows writers and lifts the pacing | Three rounds of depth-1, random and sequential writes on 24 GB ended in `ENOSPC` before all these changes and after the lazy compaction. They now complete, at about 130 MB/s for the sequential row. |
| No chunked encoding in an export | HTTP and framing alone, loaded machine, four downloads in each of two new JVMs: 365 to 1,344 MB/s before, 468 to 2,124 after, and faster in every pair. A larger buffer in Jetty gained nothing. A whole export of 1 GiB on 8 cores did not change: 1.54 s before, 1.52 after. |
| Archived entries are read in the background | Not timed |
| 256 KiB steps for idle work, and none during a resync | Not timed by itself |

### Bulk copies

`bench copy`, one run each. The limit is measured in each run and varies, so the seconds are given too.

| Fraction of the limit | Seeding | Rebuild | Export |
|---|---|---|---|
| 32 cores, 2 GiB, before these changes | 0.77 | 0.94 | 0.695 |
| 8 cores, 1 GiB, after the first of them | 0.44 (4.95 s) | 0.67 (1.35 s) | 0.59 (1.54 s) |
| 8 cores, 1 GiB, after all, and with bulk files | 0.86 (3.31 s) | 0.86 (1.38 s) | 0.78 (1.52 s) |

Only seeding became faster. The other two fractions rose because the disk was slower in that run.

### Mistakes

- **Reuse of runs first changed nothing.** The discards were log segments, which were deleted every second once under 16 GB was free.
- **A smaller pool** was meant to save space. One merged run then displaced all the small ones, and a test of reuse failed.
- **Pausing idle work during bulk transfers had no bound**, so a seeding of days would never have folded. A review found it.
- **Merging disjoint runs in every layer** would have copied a seeded group once or twice more just before its fold.
- **The disk was thought to sustain only 700 MB/s.** fio overwrote 3 GiB at 1.5 GB/s or more on both machines.

A planted bug, no directory sync after a spare run is renamed, fails one of the model test's 60 seeds.

### What remains

At full size (eight 208 MiB disks, 32 cores, 90 s, an intermediate version) the rate was 18,100 a second. It alternated between
10 s at about 35,000 and 25 s at about 10,000, while the device wrote 320 to 650 MB/s. No scaled run shows these phases. Either
the host writes back a large footprint every 35 s, or the standby falls behind and the lag throttle acts. They have not been told apart.

## Not done

- One log per node instead of four would quadruple the batches. It is the likely way to 100,000 writes a second on one disk.
- A sparse overlay above a backup's fork, which would keep folding. It needs a record of zeroed ranges, and a check that a lost
  page of checksums does not uncover the fork's older blocks. Until then the runs there are merged, which bounds only their count.
- A follower's backlog still stops its credit at once. It does not reach the primary's gradual admission.
