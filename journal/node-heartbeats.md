# One heartbeat connection for each pair of nodes

## Problem

An idle node of 32+32 used 6 to 20% of a core; the target is 3% at 64+64. The packets that such a node sends each second,
counted from the intervals for 64+64:

| Packets | 0.1.0 | Shared, every 250 ms | Shared, every 500 ms |
|---|---|---|---|
| Lease requests and replies | 2,016 | 252 | 126 |
| Heartbeats of the region's control connections | 336 | 8 | 8 |
| Heartbeats of the link's control connections | 683 | 94 | 94 |
| Heartbeats of bulk connections | 203 | 17 | 17 |
| **All** | **3,238** | **371** | **245** |

## Options

- **Heartbeats only between nodes that share a group** is what 0.1.0 does. With 4,000 groups a shard still has about 49 of the 63 peers.
- **One failure detector and one lease for the node** was rejected on paper. Revocations would cross threads, and a stalled
  shard would need a mechanism of its own.
- **Shard 0's connection as the carrier** was rejected on paper: its stall would make all four shards suspect.
- **Chosen: the same messages in a shared packet.** The lease protocol already tolerates any delay, so its safety argument is
  unchanged. A shard reads the messages in its own tick, because waking four loops for each packet would undo the gain.

A shared connection could hide the failure of a shard's own. So pairs with traffic send their heartbeats directly, a late reply
does the same, and a connection that leaves a message unanswered closes after the old timeout.

Timers now lie on a grid of the wall clock, so that packets from synchronized machines share wake-ups. On one machine the
monotonic clocks already agreed, so this gain is not measured. The two 100 ms timers of an idle shard run every 250 ms.

## Costs

- The timeout is still 2 s after the last reply. An idle pair's last reply is up to 500 ms old, so a pause of 1.5 s may now cause
  a failover, where 1.75 s did before.
- A reply can wait 500 ms for its packet. A stalled loop of a running process is suspected that much later by an idle peer.

## Two faults of the first versions

At 500 ms, a late reply first made the next request direct *instead of* batched. That gap made a later reply late too, so an idle
pair sent a direct request every second for ever. `BatchedHeartbeatTest` showed it. Direct requests are now additional.

`FailoverTest` then showed an isolated follower deposing a healthy primary. Its peers' last replies had arrived in different ticks, so for a
moment it suspected the primary but not the third replica. A takeover now needs a reply within the last five ticks.

## Measurements

`scripts/measure-idle-cpu.sh ./custody NODES GROUPS SAMPLES` runs both regions on one 32-core machine, with TLS and 62.5 groups
per node. The figures are percent of a core, for the median node in successive samples of 20 s, from right after the groups' creation.

| Build | Nodes | Load average | Median node |
|---|---|---|---|
| Shared, every 250 ms | 12+12 | 130 to 170 | 7.2, 5.9, 4.8, 5.6 |
| The same, and the slower timers | 16+16 | 300 | 4.7, 8.7, 5.3 |

In the last of those samples, the shards used 1.5, the compiler 1.4, the heartbeat loop 0.9, ZooKeeper's sockets 0.25, the file
reloader 0.2 and the reserve file 0.14. Code that runs 16 times a second takes minutes to be compiled fully.

64+64 nodes on one otherwise idle 32-core machine were ready after 165 s, and kept it saturated until the run was ended at 290 s, before
the first sample. The cause was not examined; they need about 130,000 TLS handshakes, each with a timeout of 3 s.
