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
it costs throughput is not settled by single runs. Not tried: separate reading and writing threads per direction.
