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

The 4,000-group stalls were not broken down. The likely cause is that all of a node's groups change their placement at
once, so that the nodes see a new term at different times; handing over through a window is the next thing to try. The
SIGKILL figures above come from another workload, and are no like-for-like baseline.

## When the next node may go

`/v1/ready` could not say this: a node serves long before it has caught up, and a load balancer must not drop every node
when one replica is missing. `/v1/ready/restart` is separate. It is asked of the restarted node itself, because only that
node knows that a placement still names its previous boot.
