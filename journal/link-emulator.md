# Link emulator

## Problem

Every claim about the link (bytes, time against the limit, behaviour in a cut) needs delay, one rate cap shared by all
nodes, silent cuts and counters, on any developer's machine and without privileges.

## Options

| Option | Verdict |
|---|---|
| `tc netem` in network namespaces | Real TCP behaviour, but it needs root and kernel modules. Not built. |
| Delay and cap inside the nodes' transport | The product would measure itself, and a cap shared by processes needs coordination. Not built. |
| A relay process | Chosen. It cannot exercise loss or congestion control. |

## Decisions

- **The cap applies to reading from the sender, not to a queue in the relay.** A shared bottleneck queue would put a
  heartbeat behind all the bulk data in it. Unread data stays in each connection's own socket buffers instead.
- **Start-time fair queueing with one packet of credit for an idle flow.** With round robin a heartbeat waits for one
  packet of every bulk flow: 48 flows at 10 Mb/s would be 58 ms (calculated). Measured with the credit: 82.4 ms median
  and 83.5 ms maximum for an 80 ms round trip.
- **A cut freezes and never discards.** Dropping bytes of a relayed TCP stream would leave a hole that no real network
  produces.

## What went wrong

The first version let one pass of the loop send everything that the rate allowed, including up to 20 ms of catch-up.
Whenever the thread was the bottleneck, passes grew and small messages waited. Single 3 s runs, 12 bulk connections,
80 ms round trip, on a machine that other work shared:

| Version | Cap | Delivered | Round trip, median / maximum |
|---|---|---|---|
| Unbounded pass | 10 Gb/s | 9.3 Gb/s | 108 / 115 ms |
| Unbounded pass | 100 Gb/s | 7.8 Gb/s | 249 / 414 ms |
| At most 1 MiB per pass | 10 Gb/s | 7.9 Gb/s | 83 / 87 ms |
| At most 1 MiB per pass | 100 Gb/s | 8.0 Gb/s | 83 / 93 ms |

The bound stays, because a wrong delay distorts every protocol while a lower ceiling is visible in the counters. Whether
it costs throughput is not settled by single runs.

## Reaching 10 Gb/s

At 7.9 Gb/s the emulator, and not the service, would have limited a storm. Several independent relays per direction would
need a shared fair queue, so they were not built. One thread still reads, which keeps the cap and the queue exact, and three write.

On an idle 8-vCPU machine, alternating, with the probe's 12 connections, 80 ms, and two transfers of 5 GB in each run:

| Version | Cap | MB/s; the cap and the last round trip allow 1,225 | Round trip, median / maximum, ms |
|---|---|---|---|
| One thread | 10 Gb/s | 1,028, 1,151; 1,106, 886; 991, 1,014 | 82 / 83, 95, 84 |
| One reader, three writers | 10 Gb/s | 1,151, 1,211; 1,212, 1,198; 1,213, 1,210 | 82 / 83, 105, 96 |
| The same, one connection | 10 Gb/s | 1,157, 1,145 | 81 / 83 |
| One thread | 100 Gb/s | 1,235, 1,186 | 82 / 89 |
| One reader, three writers | 100 Gb/s | 1,649, 1,720 | 82 / 93 |

## Descriptors

At 16 + 16 nodes the emulator exhausted 20,000 descriptors, and halted. By calculation its 4,096 connections need 8,192, and a heal
adds up to 256 abandoned attempts from each of 32 backlogs, at two descriptors each. It now stops accepting at 90% of the limit,
until the abandoned connections have closed.

The first version of that limit passed its unit test, and still reached 20,000 in a 16 + 16 storm with a 70 s cut. It counted a
connection as closed at `close()`, but a socket keeps its descriptor until every selector has removed its key. Waiting for that,
the same storm peaked at 18,184 descriptors and was verified.
