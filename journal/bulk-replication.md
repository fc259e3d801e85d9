# Replicating bulk entries: references, payloads and scattering

## Problem

The standby's primary sent every bulk entry to both followers inside `AppendEntries`, on the control connection. On real machines
its egress was flat at 115 to 125 MB/s, which held one transfer to 49 MB/s. Both copies were also encrypted on the shard's loop.

## Options

The log now carries a reference, and the blocks travel on bulk stripes ([the design](../docs/internals/replication.md#bulk-entries)).
All figures are measured, with TLS, 10 Gb/s and 80 ms. **Each is a single run**, so only large differences mean anything.

| Delivery | Commit | 3+3 four-core machines, 2 GB, s | One machine, tmpfs, 3 GB: s, standby's CPU-s, load average at the start |
|---|---|---|---|
| Inline, 20 MiB uncommitted | a7f1b7cc | 40.6 | 11.6, 47, 32 |
| Payloads from the primary to both | 143654e7 | not run | 4.6, 48, 10 |
| A fixed chain | 7bd06379 | 29.7 | 4.8, 49, 7 |
| Scattering, 20 MiB uncommitted | 5e315488 | not run | 4.6, 50, 6 |
| **Scattering**, 48 MiB like the second and third rows | 7294a518 | 26.0 | 4.7, 49, 58 |

The real machines ran each delivery before the sockets left the loop and bulk writes became concurrent. The last column has each
applied to 06d6ef40, which includes both changes, on 32 shared vCPUs. The link's limit there is 2.4 s.

Scattering was chosen. A follower sends half as much as a chain's middle node, and it was no slower in either setting. Its lead over
the chain is within the variation of those machines. At 77 MB/s it matches plain TCP from the source to the primary (71 to 81 MB/s).

## Windows

Payloads are outside `Outbox`'s 16 MiB window, so `StagingBudget` is their only limit. It rose to 48 MiB, which carries 1.25 GB/s at a
commit latency of 40 ms, where 20 MiB allowed 17 ms (calculated). On tmpfs that gained nothing, and it was not timed on a slow disk.

Resent entries, catch-up and backlogged followers keep the inline path. That reuses its window and its backpressure, and no payload
is ever resent. The price is that a joiner may not catch up until a fast transfer ends.

## What failed

- Before the sockets left the loop and bulk writes became concurrent, scattering on one machine gave only 12.9 to 11.2 s.
- No delivery saves CPU. The region still sends and receives each byte as often as before.
- With the 48 MiB budget and the former 64 MiB entry cache, the standby's read calls rose from 13 to 591 MiB. On 06d6ef40 they are 1 MiB.
- The replication simulator reported missing committed entries in 250 of 1,000 seeds once syncs were per group. Its checker let an
  older sync of the shard overwrite a newer one of the group. It now orders them, passes 2,000 seeds, and catches an early acknowledgement.
- The default seeds first missed a planted payload of an earlier term. So did the first directed test, whose message also lacked another payload.

## What remains

- A 32+32 storm without injected faults fell back to direct payloads once. Its cause was not found; a 2 s delay is enough.
- Plain TCP reached 110 to 160 MB/s when the *source* sent to all three replicas, and 84 against 20 MB/s through a slow primary.
  That is [the next design](bulk-entry-nodes.md): payloads would enter at the followers, and be keyed by chunk rather than by index.
