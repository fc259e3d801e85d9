# Folding from the log, and admission by cost

## Problem

A replica wrote a scattered block 2.7 times: to the log, to a packed run, and into the base. Long extents took the same path whenever the log was reclaimed
before the standby's acknowledgement. Admission gave each group its own rate in bytes, so it bounded nothing with many groups, never bound a random writer,
and made the next sequential writer pay for that one's folds.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Scattered blocks | The reclaim folds them, and skips those that newer runs overwrite | Always doing so. A resync must not share its disk with random writes, and a base of terabytes gains from packing a burst: its fold dirties a checksum page for almost every block (calculated) |
| A longer log | An extension that grows only while a round would pack blocks that are about to become foldable | A fixed 0.1% of the volume. That is less than the present log below 550 GB, and on a large volume every read would search over 100 runs. Merged reference indexes would then be needed, and would make the reclaim's unit 1 GiB; they were not built |
| Admission | One budget per shard. A logged write becomes its group's debt, which a `FairQueue` pays in installments of 64 KiB | Ordering the writes themselves: a light write would wait until the budget had recovered from a large one. Paying all debts first and then admitting in turns shares by count, not by cost |
| The cost of an extent | 64 KiB, while rewrites cause the backlog | Always. A shortage of space is no feedback loop, so a nearly full volume would have allowed 126 small writes a second |
| Sequential writes after scattered ones | The bytes that cost less than those being reclaimed extend the log | Counting the debt of packed runs by extents, which would leave long extents behind scattered runs without a space limit |
| Cold reads | While most reads miss, a thread takes up to four, starts all their device reads, and then waits | Eight per batch was no faster (41,000 to 47,000 a second, against 45,000 to 48,000) |

`FoldDebt` stays, because splits and recovery points still create packed runs. `LogLimits` keeps a group's debt and its uncommitted bytes. A follower's backlog still reaches
the primary only as withheld credit.

## Results

All figures are measured, with six replicas on one virtual disk, the mirror running, and four groups of one shard that are together 3.4 times the log. fio wrote to all four,
1 MiB at depth 16 or 4 KiB at depth 32, and verified every block at the end. Bytes per byte are those of the device, divided by six. They include checksum pages and metadata,
and can be below 2 because overwrites coalesce in the log and in deltas.

### Each change, at full size

One run each on an otherwise idle machine with 32 vCPUs. Its disk took 2,561 MB/s or 125,000 random writes a second for 6 GiB, but only 190 to 730 MB/s once the
cluster had written for some seconds. So the rates show the host more than the store.

| Version | Sequential: MB/s; bytes per byte | Random: a second; bytes per byte; slowest second | Sequential afterwards, MB/s | Packed runs at the end, MiB |
|---|---|---|---|---|
| Before | 55; 2.08 | 7,329; 2.11; 0.44 | 81 | 894 |
| Scattered folds, and admission | 43; 2.31 | 4,615; 2.02; 0.51 | 62 | 112 |
| Also the extension | 41; 2.20 | 4,111; 1.87; 0.73 | 133 | 0 |

The random rate **fell**. The earlier version had deferred half of its folds, as its packed runs show, and those that it did were denser. The next change answers that:
scattered blocks now get the space of packed runs in the log, and a round takes three checkpoints. For these disks that calculates to 0.55 random writes per block instead of 0.89.
It gains nothing where the disks are far larger than the log.

### Against 0.3.0

Three alternating runs on such a machine, with checkpoints and segments of a quarter of their size in both builds, and disks of 112 MiB, which the host kept up with. 0.4.0 includes the
changes to the foreground path. The phases were 10 s sequential, 14 s random and 5 s sequential, the first two after 6 and 8 s of the same load. fio alone wrote 3,645 MB/s or 133,734 random
blocks a second, once. That gives limits of 304 MB/s for twelve copies, and 26,000 writes a second for six logs and the folds of 70% of the blocks.

| Figure | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|
| Sequential, MB/s | 160, 140, 123 | 232, 221, 218 | |
| Over the limit | 0.53, 0.46, 0.41 | **0.76, 0.73, 0.72** | 0.9 |
| Bytes per byte | 2.74, 2.64, 2.71 | 1.73, 1.82, 1.67 | 2.1 |
| Slowest second over the median | 0.79, 0.81, 0.77 | **0.63**, 0.84, 0.73 | 0.7 |
| Random, a second | 11,682; 9,614; 9,720 | 15,335; 14,450; 14,191 | |
| Over the limit | 0.45, 0.37, 0.37 | **0.59, 0.55, 0.54** | 0.85 |
| Bytes per byte | 2.43, 2.50, 2.62 | 1.68, 1.67, 1.66 | 1.9 |
| Slowest second over the median | 0.80, 0.88, 0.79 | 0.88, 0.86, **0.67** | 0.7 |
| Sequential afterwards, MB/s | 57, 66, 93 | 181, 165, 143 | |
| Over the rate before | 0.36, 0.47, 0.76 | 0.78, 0.75, **0.66** | 0.7 |
| Slowest second over the median | 0.57, 0.66, 0.19 | **0.63, 0.23, 0.21** | 0.7 |
| Cold 4 KiB reads of 512 MiB at depth 32, thousands a second, median of four | 18.1, 15.0, 16.8 | 43.0, 40.8, 39.3 | |
| Over fio's, median of three | 0.25, 0.19, 0.26 | **0.59, 0.45**, 0.66 | 0.6 |
| Cold reads at depth 1; cached at depth 32, thousands a second | 2.7, 2.5, 2.4; 65, 55, 66 | 2.8, 3.0, 2.5; 62, 72, 59 | |

Random writers wait for their log's sync behind six replicas' fold steps, and hardly for admission. The sequential writer after them defers its own folds into the extension,
so its rate fell within those 5 s, to 130, 44 and 37 MiB/s in the last whole second. The final version was not measured at full size, nor was a storm after a burst of writes.

### Cold reads

4 KiB at depth 32 from 1 GiB, at full size and without the other changes to the foreground path, six runs each: 19,200 to 22,200 a second before, and 39,100 to 48,500 in batches. fio read the base file at 65,000 to 101,000.

## Mistakes

- An empty generation counted as scattered, because 0 is seven times 0. The first round then merged a sequential fill with the scattered writes after it, and fragmented the base.
- A restart took the whole log as one generation above its target. With an extension of gigabytes, writers would have waited until all of it was packed. A review found it.
- The limit on cheap bytes followed the available space, and so fell to 0 at once at three reserves, with the same effect.
- The new timing made an old gap visible: an entry that a checkpoint archived during its background read was located on the event loop.
