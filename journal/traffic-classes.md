# Traffic classes and one fair queue

## Problem

Connections were FIFO, with frames of up to 40 MiB, and a message was either bulk or not. Log entries were not, so up to 16 MiB of clients' data preceded
heartbeats, acknowledgements and commands. On a 1 Gb/s network, a light group's 4 KiB write took 126 to 380 ms beside a busy group of its shard, and 1 to 2 ms on another shard.

## Decision

- A message names a flow: a class and a group. Each connection has one `FairQueue`, and so has the replication window.
- The queue is start-time fair queueing on two levels. An emptied flow stays in the heap until it is first. If it were dropped at once, a group that is empty between its
  requests would return with a fresh start time each time, and could starve a large request that waits at the head.
- All entries leave the control connection. The first bulk connection takes over its stall timeout of 3 s, because commits now wait for it.
- Only that connection fragments frames and sets `TCP_NOTSENT_LOWAT`. Transfers send whole frames of about 1 MiB, and keep their path without copies.

## Order

| Relied on order | Now |
|---|---|
| A session's writes | One flow per group |
| A group's entries, whose gap ends the session | A group changes its flow only when all its entries are credited. An append without entries follows them, and otherwise takes the control connection |
| Replication credit, one cumulative count per node pair | Cumulative per group. One count would have credited a busy group's unsent bytes as soon as a light group overtook them |
| The space and backlog that each batch reports | Read from control batches only, since others can be old |
| Probes behind delta chunks and image chunks | Same flow as their chunks |

## Options

- **Commands' entries on the control connection.** Rejected by reasoning: the next write could overtake the command, so it would have to wait for the command's credit, which costs a sync.
  They travel in the group's flow, which a fair queue serves almost at once if it was idle, and they skip the window.
- **One shared flow for the small entries of all groups,** to keep one batch per loop turn. Rejected for the same reason: a large entry after a small one would wait or block the shared flow.
  The cost is one frame per group and turn, where 90 groups shared one. They still share a system call.
- **Fragments as slices of the receive buffer.** One slice would retain up to 1 MiB, so the receiver copies them.

## Wrong guesses

- `SlowNodeResyncTest.catchesUpBesideALongQueueWhileAnotherGroupIsSplit`, which is expected to fail, began to pass. The bug was not fixed. The limit that it shows applies only on a node that leads a split group,
  and other timing had moved that primary. The test now splits a group on every node, and fails again.

## Limits

A follower that has caught up under continuous writes stays in the `RECOVERY` class until its entries are all credited once. Weights apply within one connection; between connections, TCP decides.
The light group's latency has been checked only in the simulator (`FairShareTest`), not measured again on a 1 Gb/s network.
