# The remaining time of a resync

## Problem

The estimate was the remaining bytes over the recent mean rate. Its target is 20% once a fifth is done.

| Symptom | Cause |
|---|---|
| Too high by 46% after a node was killed | The mean included the pause, and a new primary had forgotten its group's rate |
| Absent from 30% of the answers on 64 + 64 machines | One group that took 2 s to answer suppressed it. This is inferred: 40 samples took about 100 s, which fits 13 such timeouts |
| 1 to 2 s for half a minute, on those machines | The largest groups finished alone, at their own nodes' rate |

## Design

Every replica counts its group's staged bytes in buckets of 500 ms. The link's rate is the median second. A group that does
not answer counts with its last answer, and the wait for it is subtracted. `CompletionForecast` then plays the scheduler's
order forward, with each transfer limited to the rate that single transfers have reached.

The groups' answers of five storms (2 GB, 600 groups, 8 cores) were recorded, and both estimators replayed on them. *Model* is
the production scheduler in simulated time. Each figure is the worst error, from a fifth until 5 s before the end.

| Storm | Bytes over mean rate | Forecast |
|---|---|---|
| 400 Mb/s, a survivor's node killed | 18% | 16% |
| 400 Mb/s, a loser's node killed | 46% | 14% |
| 400 Mb/s, database pages | 22% | 16% |
| 800 Mb/s | 11% | 10% |
| 1,600 Mb/s, where the machine slowed by a third halfway | 35% | **32%** |
| *Model*, 75 GB at 10 Gb/s, 30 MB/s a transfer | 89% | 9% |
| *Model*, the tail of one transfer at a third of the others' rate | 93% | 6% |

These are the runs on which the thresholds were chosen. Two later storms of 1.5 GB ran the final code, with a node killed after 10 s.
The worst error was 15% for a survivor's node, and **66%** for a loser's, whose median error was 8%. Presumably its pause filled half of
the rate's interval, which is only about 6 s that early.

## Finding one transfer's rate

The receiver cannot tell a slow transfer from one that waits for its turn, and a short one fills no bucket.

| Attempt | Result |
|---|---|
| The median byte's bucket, counting the first and last of a transfer as unlimited | Safe, but blind until transfers last 2 s: the *model* was 40% too low in 7 of its first 9 samples |
| Only the inner buckets, once they hold a fifth of the bytes | Fixed that, but took the aging share for the limit at 400 Mb/s: 82% too high |
| Also no bucket below the median of all, which is a lower bound | 16% there. One of 15 later storms of 500 MB was 367% too high, presumably for the same reason while every bucket was small |
| Also no bucket below 4 MiB (chosen) | The replays are unchanged. Transfers under 8 MB/s fall back to bytes over rate |

## What remains

- While all transfers last under 1.5 s their limit is unknown. A *model* storm of 6 GB at 10 MB/s a transfer was 42% too low until then.
- The total counts a rewritten block more than once, by 4% in these storms. In storms of 11 s, of which only a few seconds are
  sampled, the worst error was 6 to 28%.

## Shared nodes, and the survivor's writes

On 32 + 32 machines the estimate was 166% too high. `StormModel` reproduces that: a transfer that shares a node was expected to stay
as slow after the others had ended. The estimate also ended with the first delta, and counted later writes as part of it.

The survivor now reports its delta's remainder, the snapshot's age and the bytes written since. `ScheduleSimulation` adds deltas until
one leaves the group within its RPO. `NodeBound` divides a saturated node's backlog by its rate.

| Worst error in the *model*, three seeds | 32 nodes, sigma 2 | 64 nodes, sigma 1 |
|---|---|---|
| Before | 273, 329, 151% | 13, 16, 32% |
| The node with the longest time at its peak rate | 153, 60, 141% | 1,141, 276, 174% |
| For each running transfer, its node with the shortest time | 60, 33, 32% | 347, 10, 28% |
| The same, where the sender says which transfers their nodes limit | 60, 29, 40% | 1,224, 181, 418% |
| For each running transfer, its node with the highest rate | 21, 32, 30% | 57, 41, 26% |
| That node if it has the largest backlog, otherwise the shortest time (chosen) | **30, 30, 30%** | **26, 21, 24%** |

The median error is then about 12% and 6%, mostly too low. **The worst case still misses 20% where nodes are the limit**, because the
limit of a node is unknown while its transfers wait for another node. The sender's view failed because a full window also results from a
queue on the link.

## With writers on a slow link

Two verified storms (100 groups, 650 MB, 3 MB/s of writes, 100 Mb/s) both had a worst error of 42%. In the second, sampled every 3 s on
a loaded machine, the predicted end stayed between 63 and 71 s from a fifth on, and the last group was protected at about 61 s. So the
worst relative error is about 2 s, in the last samples. Probably the forecast adds a follow-up delta for the largest group, whose first
delta ends within a second or two of the RPO, and none was needed. That was not confirmed.

## Compressible data

A full link delivers encoded bytes at a constant rate, but the forecast counts decoded ones, whose rate changes tenfold with the group whose turn it is.
The guess was that each delta's own ratio so far, which the aging share samples, would fix that. It was built, and **not kept**.

The groups' answers in storms of 100 groups and 250 MB at 30 Mb/s were recorded. Each cell replays remaining encoded bytes over the link's rate,
and gives the median and the worst error in percent.

| A delta's remainder shrinks like | `fleet`, seed 1 | Seed 2 | Seed 5 | `postgres` |
|---|---|---|---|---|
| All recent bytes, which is what the forecast assumes | 23; 240 | 30; 125 | 36; 70 | 17; 22 |
| Its own sent bytes | 55; 115 | 22; 48 | 3; 22 | 35; 38 |
| Both, weighted by the fraction sent | 30; 227 | 29; 109 | 31; 56 | 14; 22 |
| The larger of those two | 72; 228 | 57; 113 | 29; 64 | 14; 21 |

A delta goes in address order, so its beginning does not predict its end: edited pages (1%) precede the log (40%), and a group's first disk precedes
those that only refer to it. The own ratio halves the worst error of a mix, and doubles the median one of databases. A usable estimate needs
a sample from across each delta, including its repeated checksums.

The prototype converted only while `LinkStatus.saturated` held. That was false in most samples of two of these storms, and in half of a third, although the link was full.
[Both causes](#a-full-link-that-did-not-count-as-saturated) are now known.

## A range in place of one time

No history predicts a delta's unsent part. In one `fleet` storm the last group had cost 0.47 link bytes a byte for 12 MB, and its other 67 MB, mostly references,
cost 0.18. So the model changed from one time to a range, with `remaining_seconds` as its geometric mean.

| Option | Verdict |
|---|---|
| Encode a sample from across each delta | Not built. It needs a scan of each index to find evenly spaced blocks, and misses references, which halve `replicated` and `patches` |
| An upper bound that assumes no compression | Not built. It is 4 to 13 times too high for databases, by their ratios |
| Convert to link bytes while the link is saturated | Not built. The flag in the survivor's reports can be 15 s old, and is also true behind a slow node |
| **The range over both cases: the link is the limit, or it is not** | Chosen. It needs no flag |

`CompletionRange` scales the forecast. Each group's primary counts its decoded bytes and their link bytes, from the start of the peer branch. The remainder's cost is
expected at the job's mean, within 1.5 deviations of the groups' costs, divided by the root of the effective number of remaining groups. A rate that differs between
the interval and its newer half widens the range too.

The answers of six storms (100 groups, 250 MB, 8 to 80 Mb/s) were recorded and replayed. Each cell has the ranges that held the actual time, and the median ratio of a range's ends.

| Rule | `fleet`, three seeds | `postgres` | `sqlite` | `random` |
|---|---|---|---|---|
| The deviation is at least a quarter of the saving | 34 of 35; 3.8 to 4.6 | 8 of 8; 4.2 | 12 of 12; 27.5 | 15 of 15; 1.5 |
| That minimum only for the upper end | The same | 8; 3.7 | 12; 9.0 | The same |
| **That minimum shrinks with the number of groups seen** | The same | 8; 3.2 | 12; 5.6 | The same |
| Also the two errors added in quadrature | 31; 3.1 to 3.4 | 6; 2.8 | 10; 4.6 | The same |

The minimum exists for a lone database, whose edited pages precede its log. The single time's worst error fell from 230, 147, 78, 67 and 113% to 134, 87, 46, 54 and 55%, **which still misses 20%**.
The ranges are wide because a third of these storms is one group.

New seeds did worse, as docs/reference/performance.md shows: 97 of 112 ranges held. With the first rule, four other storms had 58 of 61, and one of them, `fleet` with writers, missed by 1.58 times.

Behind a node limited to 100 Mb/s, the forecast was up to 11 times too high, and no widening by rates covered that. The primaries had received about 80 MB that committed at 2 MB/s, and then
in a burst. (The limiter's short queue caused retransmission timeouts.) The commit rate then says nothing about capacity, so there is no range while arrivals and commits differ by half.
That also withholds good forecasts: with `postgres` behind 80 Mb/s, arrivals ran far ahead for most of the storm, while the forecast's median error was 14%.

## A full link that did not count as saturated

The flag came from the lowest latency of a receipt. The guess was that the minimum window's queue, 560 ms at 30 Mb/s, gets learned as the round trip. `ModelRegion` confirms that for a
FIFO link, but excluding that queue from the learning left the flag false in most reports of real storms. We infer that small chunks pass the emulator's queues, one for each connection, at once.
The new rule was checked in the model only, with and without such chunks.

| Also saturated if credit is refused and | `EncodedTransferTest` |
|---|---|
| Half of the window is between sending and receipt, by Little's law over 1 s | Three failures. A slow receiver took 36 s, where 18.5 are allowed |
| The mean latency by bytes is 400 ms, over 1 s | One failure. Presumably the flag outlasts the queue, and everything is encoded again for a slow decoder |
| **The same over 100 ms** | Passes |

## An overloaded node

On 32 + 32 machines the range held in 25 of 134 samples. `StormModel` reproduces that with 20 GB and one receiver whose rate is drawn from 5 to 45 MB/s each second.
Both ends were wrong: the forecast gives every transfer the fastest one's rate, and takes the commit rate behind that node for the link's.

The receiver cannot tell a slow transfer from one that waits for its turn, so the sender now reports whether a transfer has waited for link credit for under a quarter of the last seconds.
The table has the ranges that held in two seeds with that receiver, and in two with nodes of 80 to 270 MB/s.

| The upper end also covers | One overloaded node | None |
|---|---|---|
| Nothing | 90 of 222 | 41 of 47 |
| Each such transfer, at its own rate | 146; up to 22 times too high | 44; up to 12 times |
| Each node of such a transfer, at its own rate | 153 | 47; up to 4 times |
| **Also nodes that carry a quarter of all bytes, and transfers that no shared node explains; the lower end covers the peak rates** | **215** | **47** |

Four further seeds gave 482 of 523 with that node, and 145 of 148 without. On a full link of 100 MB/s, 222 of 229 held, with an upper end of up to 2.8 times the actual time.
The price is width: behind the overloaded node the ends are typically 5 to 40 times apart, and for some seconds hundreds. `remaining_seconds` is unchanged, so it is no longer their geometric mean.

A wrong guess: that the sender's flag would suffice. The slow node's unreceived chunks filled the region's window, so its own transfers waited for credit too.
A lower end from the least loaded node of each such transfer was too high in 2 to 13% of the samples, or under a tenth of the actual time.

A group that stores nothing for 5 s without waiting for the link has no rate, so the job names it and gives no time. Before, a blocked group got a range too.

Six storms on processes, in docs/reference/performance.md, then held 81 of 87 ranges. All misses had compressible data, and the worst was 1.6 times.
