# Planned restarts

## Problem

SIGTERM was a crash. Every group on the node then waited 2 s for the failure detector, including those in which it was
only a follower, because a commit waits for every in-sync member. Clients of other nodes stalled for 2.6 to 4.7 s.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Hand over the primaries only | Two thirds of the node's groups have it as a follower, and would stall as before |
| Treat a closed connection as a failure | Helps a crash too, but a connection reset would change thousands of placements, and a new primary would still wait for the lease |
| Ask the controller to move the roles | Needs a controller, which may be the stopping node, and a durable order that something must undo |
| **A `stopping` flag in heartbeat replies** | Chosen. It belongs to one boot, so nothing has to clear it, and it only triggers transitions that the protocol already had |

Removal from the in-sync set is not enough by itself: the primary would take the node for a joiner that is nearly caught
up, and commits wait for those. A stopping boot is therefore no longer a joiner.

## Measurements

`OperationsIT`, 3+3 nodes with TLS on a shared machine, one run each; the longest stall for each of three restarts.

| Groups | Seconds |
|---|---|
| 60 | 0.30, 0.58, 0.29 |
| 4,000, at a load average of 85 to 100 | 1.0, 2.7, 1.1 |

The SIGKILL figures above come from another workload, and are no like-for-like baseline.

## Thousands of groups

`bench fleet` stops a node directly after another has restarted, so that one's code is still cold. These are the longest
stalls from SIGTERM to the exit, on 8-vCPU virtual machines that each ran all six nodes, with 4,000 written disks. Each row
includes those above it.

| Change | 4,000 groups, seconds | 40,000 groups |
|---|---|---|
| None | 1.6, 1.7, 2.2 | |
| At most 32 placement changes in flight per shard | 1.6, 1.7 | 8.6, 18.6 |
| Sockets are polled after 5 ms of tasks | 1.5, 1.7, 1.8, 1.9, 1.9, 2.4 | 13.0 |
| Handovers at 640 a second; no polling of groups that lack a replica; the 8 s limit counts from the last progress | 0.7, 1.3, 2.7 | 1.2 |

The first guess was that a node's reads from ZooKeeper queue behind its own proposals, so that it learns of a new term late.
The window changed nothing. It stays because it bounds that queue. A trace then showed that all three nodes saw a new term
within 0.3 s, and that the new primary served 1 s later: the event loops were working through the other groups. With 40,000
groups the handover did not finish in 8 s, and the rest failed over.

A fixed rate was chosen over a window, because the old primary leaves the in-sync set before it can see the successor's first
commit. It removed the worst case. With 4,000 groups it gained nothing certain: six runs with 30,000 written disks ranged
from 0.8 to 3.9 s. The other primaries still remove the stopping node
from all their groups at once, and pacing that is the next thing to try.

## When the next node may go

`/v1/ready` could not say this: a node serves long before it has caught up, and a load balancer must not drop every node
when one replica is missing. `/v1/ready/restart` is separate. It is asked of the restarted node itself, because only that
node knows that a placement still names its previous boot.
