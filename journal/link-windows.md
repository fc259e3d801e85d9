# Windows that follow the measured delay and rate

## Problem

On 32 + 32 machines the median group of a 30 GB storm waited 7.2 s, where the link needs under 1. A full link queued 320 ms, which
left each transfer 10 to 42 MB/s, and the critical path compiled in the rates of those machines.

Figures are from `StormModel` unless marked as measured: the production scheduler and windows, 600 groups, sigma 2, 80 ms, and nodes of
80 to 270 MB/s. It has no stand-down, packet loss, CPU limit or delay for opening a connection.

## The median

The first guess was the standing queue. With that queue and slow nodes, the model's median was only 1.1 to 1.5 s. Adding TCP's slow
start made it 5.0 to 6.2 s. After a heal almost every group has a new connection to itself, and its first 1 MiB takes seven round
trips. The region's window holds 400 ms of deliveries, so chunks that take 560 ms keep it near its minimum. Three nodes share few
connections, and the link emulator has no slow start, which had hidden this.

## Changes

1. Each stripe's window starts at 128 KiB and grows by its receipts. A large transfer opens its stripes with its first chunk.
2. The lowest latency of all the region's receipts is the link's delay. The region's window shrinks while that exceeds the round trip by 40 ms.
3. A transfer's window is 4 MiB + its rate x (that delay + 100 ms). It no longer depends on the node count.
4. The critical path uses the mean rate of the transfers whose own window or source limits them.

| Three seeds, s | Before | After |
|---|---|---|
| 32 nodes, 1.2 GB/s, 30 GB: median | 6.2, 5.3, 5.0 | 2.3, 2.2, 1.9 |
| Mean; the link's limit is 2.8, 2.3, 1.9 | 7.8, 7.3, 6.7 | 5.4, 5.0, 4.3 |
| Last; the node bound is 32.3, 55.8, 65.6 | 38.7, 67.6, 75.8 | 34.3, 64.4, 71.2 |
| 64 nodes, sigma 1: last; the bound is 25.0, 25.0, 27.8 | 28.5, 29.8, 35.3 | 26.8, 27.9, 32.6 |
| One group of 5 GB between fast nodes; the limit is 4.0 | 6.7, 6.7, 6.7 | 5.7, 5.2, 5.4 |
| 3 nodes, 400 Mb/s, `link_rate` of 10 Gb/s: mean | 4.3, 4.0, 2.4 | 4.3, 4.0, 2.4 |
| The same with 32 nodes: mean, **worse** | 4.9, 4.2, 3.5 | 5.3, 4.6, 4.0 |

Change 1 is the gain in time: without slow start in the model, the old and new code end within about 1 s of each other. Change 2 takes the mean queue of
a FIFO link of 400 Mb/s from 325 to about 50 ms. With a queue for each connection, as in the table, a small chunk overtakes, and 140 to 180 ms
remain. Changes 3 and 4 remove constants; their times were not separated.

## Measured

On 32 + 32 machines the median was 3.5 s, in one unverified run. Its last group took 161 s, through a node for which the probe gave 20 MB/s.
The verified runs below had 3 + 3 nodes with TLS and 80 ms, on one shared 32-core machine at load averages of 11 to 73.

| Mean / last, s | Before | After |
|---|---|---|
| 600 groups, 2 GB, 10 Gb/s, default write sizes | 2.2 / 6.7 | **2.5 / 9.3** |
| The same with writes of 256 KiB | 1.5 / 4.0, 1.5 / 4.0, 1.3 / 3.7 | **2.7 / 8.3**, 1.3 / 3.5, 1.4 / 4.1, 1.4 / 4.2 |
| 600 groups, 1 GB, 400 Mb/s, survivors writing 15 MB/s | 2.5 / 24.8 | 2.6 / 24.1 |
| One group, 3 GB, 10 Gb/s | 10.8 | 8.3 |

The two slow runs also had the slowest stand-downs, which suggests other load. That `LinkDelay` takes a starved CPU for a queue was not ruled out.

## What was tried

| Option | Result |
|---|---|
| Slow start for the whole path, not for each stripe | The same median, but one group took 7.2 to 7.6 s: each new stripe held up the commit for seven round trips |
| A first window of 256 or 512 KiB | The median rises to 2.8 and 3.4 s. The last row's mean falls to 5.2 and 5.0 s, since a small group needs fewer queued round trips |
| A minimum region window of 128 KiB a node | The median rises by 0.6 s, and the last row gains only 0.2 s |
| Counting the limited transfers, without their rates | Misses the link's share of short transfers: `LargeRegionTest` took 38.6 s for a limit of 30 |
| Taking rates from a transfer's first 4 MiB too | Slow start looks like a slow node, so large groups go first: median 3.7 s |
| Assuming transfers 1.5 times slower than measured | The mean rises by 0.1 to 1.2 s, and the last group gains at most 1.6 s |

## What remains

- The round trip is the lowest latency seen. A coordinator that takes over a full link, or a round trip that falls meanwhile, leaves a longer queue, within the 400 ms.

## A regression

Removing the constant delayed a large group on the only slow nodes: 26.3 s, where the limit was 21. [Scheduling by node](link-bottlenecks.md) fixed it.
