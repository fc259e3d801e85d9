# A large delta enters at all three replicas

## Problem

One 2 GB group took 30 to 47 s on four-core machines. One pair of them carried every byte across the link, and plain TCP nearly
doubled when the source sent to all three replicas ([the previous design](bulk-replication.md)).

All figures are measured on two separate sets of 3 + 3 such machines, with TLS, 10 Gb/s, 80 ms, 2 GB and a cold cache. Set A lost 10 to 120% of
a core on each machine to its hosts, and set B under 10% in most runs. **Only runs marked v were verified.** The others restarted from a copy of the split
state and skipped the verification, which tripled their number. The builds are successive ones, so the lists are not repetitions.

## Design

The source picks an entry node for each chunk, and gives the chunk a random ID. The entry node sends the chunk to the primary and its blocks to
the other follower. The primary orders and logs it as before, and its reference names the ID. Nothing that is stored has changed, nor has the commit
rule. A lost payload ends the follower's session, and a lost chunk rewinds the sender.

| Seconds until protected | Set A | Set B |
|---|---|---|
| Entry at the primary | not run | 24.6 |
| Entry at all three | 41.8 v, over 33 | 17.1 v, 19.5 |
| Shares by the root of the rate | 21.0, 21.8, 21.1, over 23 | 15.8 |
| Receipts from the entry node | 18.6 v, 25.3, over 25, over 31 | 14.1 |
| The probe's `scatter` in the same direction, MB/s | 123, 79 | 205, 223 |

Set B reaches 126 to 142 MB/s, which is 57 to 69% of its probe, against a target of 85%. The probe has no TLS and little to compile. A replica's new JVM
takes 1.0 to 1.6 cores beside the tunnel, and the first 2 s run at half the rate.

## What did not help

| Change, one run on set B | Seconds | Its reference |
|---|---|---|
| Two connections to each node | 15.9 | 17.1, 19.5 |
| Windows of 32 MiB for a connection | 16.2 | 15.8 |
| That, with 300 ms and 96 MiB of queue | 15.2 | 15.8 |

The first looked like a gain, but it had only evened out the shares. Dividing a node's bytes in flight by its rate keeps any split of
paths that have no queue, so the primary kept the half that it started with. A queue of 400 ms and 128 MiB with the default connections halved set A's rate.

## Three source readers

The commit "Experiment: send a large delta from all three source replicas" has the source's followers read and send the chunks for the standby's
followers. On set B it took 20.7 and 20.8 s with the first rule for shares, and moved only half the delta in 24 s with the last. The followers sent at most
15 to 20 MB/s each, at a low CPU load; **the cause was not found**, so this does not bound the idea. Plain TCP does: one source reached 223 MB/s, and three together 253.
The replicas, which receive every byte and send two thirds, are the nearer limit. One reader stays. The price is that a slow source still slows its transfer.

## A slow replica

No routing helps, because each replica receives everything. It must [leave the in-sync set](../docs/internals/replication.md#a-slow-replica), which costs a copy
meanwhile, so only a resync does that.

| Set B, one run each; 25% + 5 s allows 23.8 s | Seconds |
|---|---|
| A follower capped at 270 Mb/s, detected in 2 s (now 3) | 19.1 |
| The primary capped; undetected it ran at 31 MB/s, or 64 s (extrapolated) | 26.0 v |
| A follower killed after 4 s and restarted | 23.1 |

- The first detector never saw a slow primary. With the primary's receipts, the sender's window kept the followers' lead near zero. Receipts from the
  entry node let it grow. They stop above 48 MiB of held payloads, because receipts are also the standby's backpressure.
- The second missed it for 30 s, since that lead collapses every 2 s. It now counts samples in a window.
- Detection in 2 s removed a follower in two of three early runs on set A, and gained nothing there.
- A killed follower first stalled the transfer for 9 s. The pause in commits had inflated the timeout before the sender's probe.
- The restarted follower caught up at 135 MB/s beside a transfer of 115 on set B, but at 32 beside 60 on set A. Pacing the transfer for it was not built: within
  a delay of 25% that helps only a joiner that is already nearly as fast.

## The fallback without a fault

"Rejected a session" came from a payload that was queued for over 2 s behind others. Capping a forwarder at 100 Mb/s reproduced it on the old build.
A follower now waits up to 8 s while its shard still receives payloads and all members are alive.

## 600 groups on 32 + 32 machines

One verified run of the 30 GB storm, without injected faults, had a median of 3.2 s, a mean of 4.8 s and a last group of 42.9 s, or 1.8 times the link's limit.
The earlier run's 65.1 s is no clean reference: the machines differed, the busiest replica stored 6.1 GB instead of 8.1, the scheduler had changed, and
peer branches had flowed for 3.9 s. The probe was not run.

- The slowest stand-down took 14 s. One machine kept missing heartbeats; that it was the cause was not confirmed.
- Ten replicas left their sets as slow, some only because their nodes were the busiest.
- Both followers of one primary still fell back to direct delivery once. We suspect shared payloads that expired while their chunks waited. The primary now
  sends those itself, which has not run on these machines.
