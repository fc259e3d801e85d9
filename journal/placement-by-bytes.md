# Placement by bytes

## Problem

The controller had one rule for replica counts and one for nodes under 10% free, and they undid each other's moves. In a simulation of the
real planner with 64 nodes and 4,000 groups of log-normal sizes, one lost node of 94 TB moved 1,380 TB, and with another seed over 1,878 TB without
ending. Four real nodes with seven groups of a modelled 14.3 TB moved a replica back and forth for as long as they ran. The controller also knew no
size below 1% of a node, which is 1.2 TB at the target size, where the mean group has 500 GB.

## Sizes

The 1% limit existed because sizes were part of the liveness record, which every node reads. Each node now writes all its copies to a znode of its
own, which only the controller follows, with one-time watches. A node that creates groups reads them at most once a minute, and one that
reports on a drain reads them on demand. A report is written when a copy appears, disappears or becomes complete, when the sizes have changed by 0.1%
of the node, and otherwise once a minute.

Messages to the controller were the alternative. They would save ZooKeeper about 14 kB a node and minute (calculated), but any node creates groups
and explains blocked drains, and a new controller would start without sizes.

## One rule

The imbalance is the sum of the nodes' squared loads, weighted by capacity. A move of `w` bytes lowers it in proportion to
`w x (source's load - target's load)`, with both loads taken halfway through the move. A move needs that difference to exceed 5% of the mean
load. The sum depends only on placements and sizes, and falls with each move, so no placement can recur.

| Choice | Alternative | Reason |
|---|---|---|
| Load is the assigned replicas' bytes | The volume's used space | Used space lags each move: a partial image is counted twice, and a deleted copy is freed later. The proof would not hold, and nodes that share a volume would see noise. Other files are [estimated separately](#unaccounted-bytes) |
| A margin for each byte moved | A fixed margin for each move | A fixed one forbids the small moves that level a region cheaply |
| The most loaded node gives first, and prefers a group that takes neither node past the mean | The first eligible group, as before | A node that gives away 40 TB must be refilled. Always taking the largest group would collect those on a new node |
| A group counts as at least a tenth of an equal share of the capacity | A share of its provisioned size | A standby region places a group knowing only its name, and thin disks of many TB would outweigh real data |
| A group that is being created counts as the mean | As empty | A large file's groups would all go to the three emptiest nodes |

The alternatives were reasoned about, not built. A wrong guess: that the loss of a node with a 40 TB group must miss the target of 1.3, because
no node has room for it. That remains possible, but none of the 19 seeds did.

## Unaccounted bytes

The first version counted only replicas, and replaced 0.3.0's test of a node that other files had filled. Restoring that test showed the loss: a node
with 9% free kept all 60 replicas, where 0.3.0 moved 20 in 20 rounds. A node's load now includes its used bytes that no reported copy accounts for.
The argument above holds while that term does not change with the moves, which is the purpose of `UnaccountedBytesMeter`.

| Source of error | Treatment |
|---|---|
| A shared volume, or a file system's own overhead | The lowest fraction of any node is subtracted from each measurement. Left in, it would raise the mean load, and with it the margin, so that an added node would stay underfilled |
| Copies that use more space than they report | The lowest overhead of any node for each copy, or for each stored byte, is not counted either. The first version lacked this, and took the 14.3 TB that the four-node reproduction charges for each replica for other files |
| Logs and metadata of copies; nodes that measure at different times | The lower bound is 5% of the volume below the measurement |
| A partial image, which may last hours | The lower bound excludes the whole image, and the upper bound none of it. The estimate changes only when it is outside the bounds |
| A deleted copy that is not yet freed; reports of different ages | A correction must be required for 5 minutes, and then the smallest one of that time applies |

Two alternatives were rejected without being built. Counting the bytes only below 10% free is the old second rule: the node sheds, leaves that state and is
refilled. Always using the lower bound hides each incoming copy from its target's load, so the target takes too many.

A new controller accepts its first measurement, so one that starts while a large copy is being freed can make needless moves for 5 minutes. So can a
deletion that takes longer than that.
In 300 simulated regions of 4 to 9 nodes with other files, partial images and late deletions, all moves ended.
This has not been measured on real volumes.

A copy whose own unreported overhead exceeds 5% of a volume is outside the argument. So when a node's estimate rises, the groups that may have caused it
are *pinned*: balancing moves other groups off that node. Drains and repairs ignore pins, and a new controller starts without any. The simulated regions
have one to three groups with an overhead of 5 to 33% of a volume. Each row includes the earlier ones.

| Pinned | Regions that never settle, or move over twice their bytes |
|---|---|
| Nothing | 203 of 300 |
| The groups that arrived since the estimate last needed no increase, until it is 0 again | 2 of 300 |
| The same, permanently | 1 of 300 |
| A measurement during an arriving image does not count as needing no increase | 0 of 300, but 4 of 3,000 other seeds |
| Also any group that has left the node and returned | 0 of 6,000, half of them new seeds |

`redirectsWaitingDrainAndCancelsWaitingMove` gives its origin a volume that is half unaccounted bytes. It still requires the move to be
cancelled, and now also that the replica then goes to the node that has space.

## Results

Measured with `PlacementSimulation`: sigma 1.5, at most 40 TB, 8 racks, 80% full, and each copy ends in a round with a probability of 1/2. Groups are
placed empty and get all their data at once. The planner's time is CPU time, on a machine with a load average of about 65.

| | 64 nodes, 4,000 groups, seeds 1 to 16 | 160 nodes, 10,000 groups, seeds 1 to 3 | Target |
|---|---|---|---|
| Moved to level the new region | 280 to 507 TB | 1,030 to 1,147 TB | |
| Moved after a node's loss, over its bytes | 1.00 to 1.24; median 1.00 | 1.04 to 1.21 | 1.3 |
| Moved after adding a quarter more nodes, over their equal share | 0.98 to 1.00 | 0.99 | 1.2 |
| Furthest node from the mean, points | 4.3 | 3.8 | 5 |
| Slowest round | 273 ms | 733 ms | 1 s |
| A round without changes | 9 to 41 ms | 45 to 92 ms | |

Six further seeds added the quarter without an earlier loss, and with the pins above: 0.98 to 0.99 at 64 nodes, and 0.99 at 160.

The old planner took 0.5 s and 2.7 s a round.

## Moves during a storm

On 32 + 32 machines with volumes of 32 GiB, the losing region made 426 to 1,467 copies in each storm, nine tenths of them of idle groups. The deltas added a mean of 9 points
of load, unevenly, and a move needed 0.5.

| Option | Verdict |
|---|---|
| A larger margin alone | It would have to be about 10 points there, which leaves an added node empty in a region that is 10% full. Even a floor of one point left such a node with 46 of its 50 replicas, against 47 to 50 |
| Wait while a group resyncs | It misses the peer branches, which precede the command. Counting those too would stop all balancing while one group is left split. A resync that waits for space needs moves |
| **Wait for a minute after each growth by 0.1% of the capacity** | Chosen. `GrowthMeter` needs no new report, and covers imports. It only delays moves, so the sum of squares still falls with each |

A node over 70% is exempt, since a long import could otherwise fill it. The moves still happen after the storm. A resync that adds under 0.1% a minute delays none, and causes none quickly.

## Primaries

The same argument holds for primaries, with a group's write rate plus 64 KiB/s as its weight. A handover interrupts the group's commands, and a
resync follows a burst of writes, so the rate is the lowest of three windows of 5 minutes. Two windows were the first plan, but a burst of seconds can
span two. Reads are not counted: followers do not see them, so the weight would change with the handover that it causes.
