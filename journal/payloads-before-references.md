# Payloads before references, under the receiver's credit

## Problem

A chunk was logged before its blocks had reached the followers, so a point of no return committed after its branch's whole queue. Senders guessed that queue from
commit delays, and took other traffic's queue for their own. One slow standby node could also fill the region's window.

## Decision

Followers [fetch each payload](../docs/internals/replication.md#bulk-entries) under their own credit, and the primary logs it afterwards. Receipts carry
[the standby's credit](../docs/internals/link.md#credit-from-the-standby) across the link.

Simulated stand-down of all groups, in ms. One losing node receives 40 Mb/s, and the branches total 48 MiB. Each figure is one seed of `StandDownLatencyTest`.

| Groups; the node's queue | No branches | Before | Follower queue of 50 ms (d0d5532d) | Payloads first |
|---|---|---|---|---|
| 24; one for each connection | 82 to 85 | 4,346 | 1,469 | 126 |
| 6; the same | 61 to 103 | 5,402 | 775 | 193 |
| 24; unbounded FIFO | 91 to 102 | 1,107 | 370 | 264 |
| 6; the same | 63 to 104 | 1,052 | 365 | 142 |

The lower reference belongs to the last column, whose ratios are thus 1.5 to 3.2. A slightly earlier build gave 128, 141, 414 and 322.

## Options rejected by reasoning

| Question | Chosen | Rejected |
|---|---|---|
| Credit across the link | A window in each receipt. An unused one costs nothing | Grants from all three replicas: a transfer that waits for the link would hold them |
| A payload's record | A placeholder header, replaced when it is logged. It costs a second, small sync per chunk | The command in the shared log, which changes the formats of logs and archives |
| Small and protected deltas | Held in memory, then logged with their blocks. An entry can wait for that local write, but not for the network | Bulk files for all, which [gained nothing](bulk-path.md) |
| Scope of a window | One per source, for all shards | One per node: a slow source's grants would fill it. The price is up to 25 ms per source in a FIFO queue |
| `StagingBudget` | Kept, for unlogged chunks. Its withheld receipts keep a busy standby's groups in order | Dividing it among all transfers, which would run them all at once |
| `SlowPathDetector`, `ChunkLatency` | Kept. A node that only leads groups cannot tell its own network from a slow link | |
| Pausing branches during stand-downs | Kept, because it saves cores, which credit does not cover | |

## What failed

- **Entries with their blocks for a backlogged follower,** as before. All pending payloads were then logged at once, and the stand-down took 8,165 ms. Deferring the fetch
  instead gave 141 ms. The answer is now deferred, so that a slow disk stays busy.
- **Growth from delay alone.** While another queue drains, latency falls, and the window grew to 10 MB on a path of 5 MB/s: 3,714 ms. The interval between arrivals now bounds it.
- **Reporting the chunk size only after the sync, with alternating forwarders.** A slow disk got 8 MiB in chunks of 16 KiB, in 72 s against a limit of 60. Followers now report arrivals.
- **No window for catch-ups.** We expected traffic classes to suffice. Behind a FIFO queue of 0.8 Mb/s, 5 of 20 runs failed; with the window none, as before the change.
  Its sender measures it, so it is not the receiver's credit.
- That smaller window exposed a latent loop: a catch-up that had halved its log started another copy, which undid its progress.
- **A full first burst to a node whose followers are unmeasured** delayed heartbeats at 0.8 Mb/s. Such a transfer now starts with one chunk, which costs a round trip.

## A slow node on the link

Figures are from `StormModel`, one run each. The first is the longest delta of another node, beside a receiver of 8 Mb/s. The others are a protected delta beside a storm, on fair links of 8 and 16 Mb/s.

| Burst for a node's protected deltas | Other node, s | Slow links, s |
|---|---|---|
| 4 MiB each (before) | 147 | 29, 27 |
| 1 MiB + 200 ms of intake, together | 2.9 | 38, 46 |
| 512 KiB + the same | 0.9 | 43, 56 |
| That, in a window of four chunk latencies | 1.0 | 41, 51 |
| That, and 4 MiB for a lone delta (chosen) | 1.0 | 29, 27 |

Several protected deltas to one node beside a storm on such a link were not measured, and probably lose as the fourth row does.

A transfer's rate as the maximum of per-chunk delivery samples failed five cases of `StormTest`. The rate is again that of the last 250 ms, and a delta starts at its predecessor's.
The gain of that, and of sizing the window in uncompressed bytes (758a40b8), was not measured.
