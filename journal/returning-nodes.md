# Returning nodes and maintenance

## Problem

A node that returned just after `repair_delay` had current copies, but the controller had already named successors. With 4 real nodes, its 6 idle
replicas caused 12 full copies: 6 to rebuild them elsewhere and 6 to refill it. At 94 TB a node, that extrapolates to 188 TB for a reboot of 6 minutes.

## Decision

The controller puts a former replica back if its node reports a complete copy and the successor does not. Replication is unchanged, and
decides as before whether that copy can catch up.

| Alternative | Why not |
|---|---|
| Put back any live former replica | The successor becomes a former replica in turn, so the two alternate. A node with an empty disk would also end a copy that is 90% done |
| Let primaries catch up former replicas beside their successors | An empty disk would receive a second full copy, and recoveries would wait for more nodes |
| Put back a draining node too | A drain is also the way off a failing disk, whose copies must not return |

Each rule that takes a replica away from a live node must not be undone by this one. So `canCatchUp` is both the condition for the return and
the condition under which a copy that waits for space stays where it is. Balancing pauses while a live node has not reported: a returned node looks
empty for those seconds, and would be sent other groups.

With this rule, the same run made no full copy, and all groups had three copies within 15 s of the start (one run).

A property test of 20,000 random repairs then found two cycles that reading the rules had missed. In both, no in-sync member had reported, so the
group's size was known only while a primary reported a waiting copy. Without a size the copy fitted anywhere and moved to a node without space; with it,
the copy moved back. The first fix, in the rule for returns alone, left the cycle through the rule for full replicas. Both now wait for a member's report.

## One copy left

Such a group acknowledges no write, so waiting for `repair_delay` was an outage of 5 minutes. One absent replica is now replaced at once, and
the other after the delay, so the first copy has all of the survivor's bandwidth. The first plan counted live in-sync members by name. That
is true of most groups while a whole region starts, so the survivor's boot ID must now match its report.

## Maintenance

It is a wall-clock end time in ZooKeeper, because it must outlast controllers. A clock step can only start a repair early or late.

A run with 5 nodes and a `repair_delay` of 5 s cancelled each maintenance right after starting the node, and made 14 full copies where 6 were expected.
The first guess was that the absence was timed during the maintenance too, so the delay now starts when the maintenance ends. That changed nothing: 14 again,
and 6 to 16 in further runs. The controller's log then showed the node past its delay 2.4 s after it was ready. The other nodes published their unreachable
nodes only every 5 s, and now publish a change at once. One further run made 7 copies.

With two of the 5 nodes killed, all groups accepted writes again after 4.5 to 6.5 s (5 runs, groups of 16 MiB), most of which is the ZooKeeper session's timeout.

## A rolling reboot of 16 nodes

Measured with real processes on one machine: 32 groups of 16 MiB with paused mirrors, one writer of 32 KiB blocks, and a `repair_delay` of 5 s. Each node in turn was
killed, started 13 s later, and awaited. Packets of 16 KiB or more were limited to 6 Mb/s a node, so that most replacements were unfinished at the return.

| | Two passes | One pass with `node maintenance` |
|---|---|---|
| Kill to first replacement, with the session's timeout of 5 s | 8.6 to 12.3 s | None |
| Replicas that were used again | 190 of 192 | 96 of 96 |
| Bytes to a returned node that kept all six, over those written to its groups; the target is 2 | 0.64 to 1.11 | 0.59 to 0.71 |
| Completed copies | 4 | 0 |
| Client errors | 0 | 0 |

The counter misses smaller packets. If the lowest ratio stands for 1, the highest is 1.9. The disks were read back after the last two passes, and were right.

Two returns had ratios of 6.0 and 7.2. In the one whose logs were kept, a replacement had finished first, so the returned node deleted its copy, and balancing
then moved the group back in full. A node that is away for longer than its small groups' rebuilds pays that for each of them, unless it is in maintenance.
