# Credit for reads and writes

## Problem

Four expected-to-fail tests showed that healthy groups could wait without a bound. At the gateway, groups had no order, so small requests took all released memory, and stalled groups kept theirs.
At the primary, a write beyond the budget was refused after its data had crossed the network, and was resent within 400 ms. Every unanswered write was also resent after 3 s.
[Three earlier fixes](bugs/nbd-memory-starvation.md) had tried to guess which groups would stall.

## Decision

A fair order alone would let a request block everyone while it waits for a stalled holder. Giving memory back alone would leave no order. `CreditPool` has both, and serves the gateway's memory,
the primary's writes and its reads. A small reserve beside each queue keeps light users fast during the 5 s in which a holder is not yet known to be stalled.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of write credit | An offer and a grant for each write, beyond 256 KiB of standing credit. The offer doubles as the probe after a timeout, and both messages are idempotent | A cumulative limit per session. It needs a second protocol to learn which write was lost, and idle sessions hold credit that must be revoked |
| When the gateway reads a payload | When it has its own memory | Only with the primary's credit. The next header follows the payload, so a connection would get one write per round trip, and a slow client would hold the primary's memory |
| Groups that are already stalled | `AwaitAdmission` stays, above 96 MiB, without its expiry | Spilling alone. A thousand held groups would each pass through the pool, at 160 MiB per 5 s |
| Spilled data | One unsynced file per write, with a checksum | One file per shard needs an allocator. Closing the connection fails clients that do not reconnect |
| A write that is being sent | Stays in memory and counted | Spilling it would free nothing, because its frame refers to the array |
| A logged write | Is released once it is durable, when the store's cache may evict it | Releasing it after 5 s alone would let a slow disk collect 224 MiB per shard every 5 s |

## What failed

- A connection's next request queued while it still had one in progress, so it had no right to the reserve, and then stayed behind a stalled client of its group. The port of an old test showed it. The right is now granted when the connection's last request ends.
- Each new offer of a refused write first doubled its timeout, up to 12 s. With 3% loss and 5% reordering, 200 writes did not finish in two minutes. A refusal now resets the timeout.
- Above 96 MiB, a connection first got one large request at a time. An independent, model-run review showed that three stalled groups then kept healthy ones at depth 1 for good, since nothing waited in the pool.
  The ported test had recorded those depths as expected. Five groups with requests of 1 MiB now reach 32, 32, 32, 21 and 14; in 0.3.0 they reached 32, 21, 14, 9 and 6.
- Found by reading: a write that is offered again queues behind later offers, whose grants cannot be used before it. The gateway now withdraws those with it.
- Found by reading, and confirmed by `SpillablePayloadTest`: a spilled write needed the shard's memory to be sent, and the writes that waited for it could hold all of that once the volume was full.
  Reloads now have 32 MiB of their own, whose holders all have a file. Spilling into the volume's reserve was rejected, because trims and deletions need that to end the shortage.
- A wrong guess: a paused gateway keeps its grants. It loses its route like a crashed one, and `FairShareTest` passed unchanged.

## Tests

`WriteCreditOracle` checks in every simulated run that no data is sent twice under one grant. `FairShareTest` checks shares and latency.

On a local cluster, 24 groups of one shard wrote 48 MiB each with `fio --verify`, while two nodes were paused for 13 s and one of them was then killed (one run).
17 writes were spilled. All 1,152 MiB were verified within 7 s of the resumption, and no file remained.

| Earlier test | Now |
|---|---|
| `HeldGroupsTest`, expected to fail | Passes unchanged |
| `MemoryBudgetTest` | `ShardMemoryTest`. The shares have new values. A large request lets one more of a deep queue pass, which was waiting before it. The cases for expiring admissions and for visits of waiters ended with their mechanisms |
| `WriteBudgetTest` | `FairShareTest.servesTheLargestWriteBesideManyStalledGroupsAndThenCompletesTheirs`, on real primaries, with 12 stalled groups in place of 100 accounts |
| `QueuedWritesTest` | Counts transmissions until all writes have ended, since most now wait unsent. Its limit of 3 s for the last writes measured the simulated disk (12 to 40 MiB/s) and pacing, and failed for 7 of 16 seeds before this change. It now allows the primary 200 ms in all without a write |
| `ReadQueueTest` | `ReadCreditsTest`. A read of a live disk is no longer refused after 5 s |

## Cost

Measured with `bench write` on an idle 32-core machine, in three alternating runs. The new build includes the traffic classes and other changes.

| | 0.3.0 | With credit |
|---|---|---|
| Random 4 KiB writes, thousands per second | 40.5, 32.8, 46.1 | 45.8, 43.1, 45.4 |
| CPU per such write, µs | 180, 142, 133 | 140, 142, 139 |
| Median at depth 1, ms | 1.07, 0.99, 1.14 | 1.00, 0.90, 1.01 |
| Sequential, MB/s | 111, 114, 107 | 119, 184, 114 |

## Limits

- Nothing is spilled on a full volume.
- Only a request that waits in the pool reclaims memory. Stalled groups thus still shorten the others' deep queues.
- Groups that stall together are found in rounds of 5 s, each of which frees one pool. The wait is bounded, but grows with their number.
- `LogLimits` and `WriteAdmission` still pace the log. They limit a rate and other groups' sync time, which credit for memory does not replace.
