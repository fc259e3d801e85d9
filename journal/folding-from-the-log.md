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

### Cold reads

4 KiB at depth 32 from 1 GiB, on the same machine, six runs each: 19,200 to 22,200 a second before, and 39,100 to 48,500 in batches. fio read the base file at 65,000 to 101,000.

## Mistakes

- An empty generation counted as scattered, because 0 is seven times 0. The first round then merged a sequential fill with the scattered writes after it, and fragmented the base.
- A restart took the whole log as one generation above its target. With an extension of gigabytes, writers would have waited until all of it was packed. A review found it.
- The limit on cheap bytes followed the available space, and so fell to 0 at once at three reserves, with the same effect.
- The new timing made an old gap visible: an entry that a checkpoint archived during its background read was located on the event loop.
