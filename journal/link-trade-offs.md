# Trade-offs of the transfer order and content

*Model* figures come from `ModelRegion`, in simulated time: 400 Mb/s, 80 ms, log-normal sizes with sigma 2. The others are
single runs of `bench storm` at 100 Mb/s and 40 ms with 128 MiB of divergence in 200 groups, on a machine with load averages of
74 to 211. Load adds seconds to every mean, so only large differences count. Each losing design is a commit that the next reverts.

## Smallest first, or equal shares

The commit is "Try equal shares for unprotected groups".

| Mean / last, seconds | Smallest first | Equal shares |
|---|---|---|
| *Model*, 600 groups, 1,480 MB | 3.29 / 29.7 | 6.47 / 29.7 |
| *Model*, 600 equal groups, 2,000 MB | 20.2 / 40.1 | 37.0 / 40.1 |
| Processes; stand-down took 1.7 and 2.5 s | 4.7 / 13.6 | 7.5 / 15.4 |

Smallest first halves the mean and does not delay the last group. Equal shares remain as the twentieth that prevents starvation.

## Groups that never split first, or one queue

The commit is "Try one queue for resyncs and groups that never split". On processes, 100 groups that never split had 62 MB of
backlog after a 62 s cut, and their times count from the heal.

| Mean / last, seconds | Never split first | One queue |
|---|---|---|
| *Model*, 1,000 groups that never split, 516 MB | 1.05 / 11.1 | 1.84 / 35.5 |
| *Model*, 600 resyncs, 1,480 MB | 13.5 / 40.1 | 5.63 / 40.1 |
| Processes, groups that never split | 2.7 / 9.8 | 3.6 / 14.3 |
| Processes, resyncs | 5.7 / 16.6 | 2.4 / 16.8 |

This is a real trade: one queue more than halves the resyncs' mean, and triples the worst time of a group that had no part in
the incident. Those groups go first, because their recovery should not depend on the size of someone else's split. An
operator who wants the opposite gives the resync a better priority. The 9.8 s misses 1.1 x their link limit of 5.3 s + 2 s; it
includes reconnecting after the heal.

## Skipping blocks that the standby already holds

The commit "Try skipping blocks that equal the delta's base" makes the sender compare each block with the fork, which both
sides hold. The benchmark never rewrites a block with equal content, so the run shows only the cost: the surviving region
read 249 MB instead of 194 MB, for the same 1.006 x the payload on the link. The gain would be the fraction of blocks
rewritten unchanged, and was not measured. The extra reads are scattered, where the delta's own are sequential. Rejected.

Comparing with the loser's divergent blocks as well was not built. It needs a strong hash of each block from the loser, a
further round trip and a read of its backup, and helps only if both sides wrote the same bytes at the same address.

## Bulk deltas through the log, or around it

Going around the log would save a second write of every block. That write was removed another way: the log became the data
file, and blocks are copied out later. For a payload of 1,074 MB, whose three replicas need 3,221 MB:

| Standby region, during the resync | Written to the device |
|---|---|
| Checkpoints copy the blocks out of the log | 4,686 and 4,807 MB |
| Checkpoints write only an index | 3,265 to 3,398 MB in five runs |

So at this size a separate path could save at most 5%, for a second way to make a replica durable. It was not built. The
saving is only deferred: one group of 1,611 MB exceeded what a shard keeps in its log, and its region wrote 7,667 MB, which is
1.6 x three replicas.
