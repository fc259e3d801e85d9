# Scheduling by the load of each node

## Problem

The critical path used the mean rate of the running transfers. A large group on the only slow nodes therefore started last, and
ended after 26.3 s where the link needs 20. The order also ignored which groups share a node. Background flows took the link time
that a node-limited resync left, and with it half of that resync's nodes.

Figures are from `StormModel`, with [its limits](link-windows.md), unless marked as measured.

## Design

A flow uses five *resources*: its shard, its node and its three replicas in the peer region. Shards report each resource's backlog
and rate of commits. A resource is a bottleneck if its backlog, at its peak rate, outlasts the link's backlog and is within 20% of the
longest. Its largest flows go first. A peak is a lower bound, so this is also the probe: a fast resource raises its peak and drops out.

A probe delays every small group. So an unmeasured resource is assumed to reach a rate that falls with the age of the backlog.

| Three seeds, s | Without | With | Bound |
|---|---|---|---|
| The large group on the only slow shard (`ModelRegion`) | 26.3 | under 21 | 20 |
| 64 nodes, sigma 1: last | 26.6, 27.4, 32.2 | 26.0, 26.9, 28.7 | 25.0, 25.0, 27.8 |
| Its mean, **worse** | 8.95 | 9.38 | |
| 32 nodes, sigma 2: last | 34.3, 64.4, 71.3 | 34.2, 63.6, 71.3 | 32.3, 55.8, 65.6 |
| 3 nodes, 400 Mb/s: mean, **worse** | 3.52 | 3.59 | |

With sigma 2 the link soon has room for every flow, and the order no longer matters.

## Background flows

They pause on the nodes of a resync that the link does not limit, and of a protected group's delta that has run for 1 s.

| Beside 60 background flows, s | Alone | Without the pause | With it |
|---|---|---|---|
| A resync of 16 GB on nodes of 400 MB/s | 41.6 | 51.7 | 42.6 |
| A resync of 1 GB at 400 Mb/s | 20.3 | 22.2 | 20.7 |
| A protected delta of 300 MB on those nodes | 1.6 | 10.1 | 2.6 to 4.3, by version |
| A protected delta of 300 MB at 400 Mb/s | 6.4 | 8.2 | 6.5 to 7.4 |

A single delta is thus up to about 1 s later, or more on saturated nodes, and not within 5%. The round trips of a new connection pass
through the queue of a full link. The first test of this asked for 5% of a 6 s delta, and was changed to a bound in round trips.

| Tried | Result |
|---|---|
| A window of the round trip + 100 ms for background flows (commit 820102d5) | That delta took 6.9 s instead of 7.4. But background flows alone on 64 nodes took 34 to 44 s instead of 29 to 35 |
| Lending background credit to a protected flow on the same shard | No change; deleted |
| A lower weight, and a longer pause, against a resync's last 3% | No change. The guess was a leak of background bytes, and a trace showed none |

## The ramp

| Change | Before | After |
|---|---|---|
| The region's window follows the last 100 ms, not 400: 600 groups, 7 GB, fast nodes; median, last | 1.02, 6.4 | 0.84, 6.2 |
| Its cost on 32 nodes at 400 Mb/s with a `link_rate` of 10 Gb/s: median, **worse** | 2.24 | 2.93 |
| Its gain for one group of 5 GB | 5.11 | 4.96 |
| A transfer's uncommitted bytes follow its receipts, not its commits: that group | 5.32 | about 5.0 |

A transfer's own rate over 100 ms instead of 250 made that group slower, 5.9 s. Opening eight times as many stripes for small
groups gained 0.15 s of the median on 32 nodes, in a model without handshakes, and was not adopted.

## An outlier that remains unexplained

One measured storm at 1.6 Gb/s took 21 s instead of 10.7. The suspect was `LinkDelay`, taking a stalled node for a queue. In the model,
stalls of the standby that total 4 s, in pieces of 0.5 or 2 s, delay that storm by at most 4.1 s, and disabling `LinkDelay` recovers at
most 1 s. So it cannot explain 10 s. The servers' writes, which do not pass the scheduler, had a p99 of 2.6 s in that run. That
suggests a stall of the shared disk, but the run was not reproduced.
