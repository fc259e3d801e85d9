# A failing disk, and what remains of one view of health

## Problem

Commits wait for every in-sync replica. With one of four nodes at 5 s a sync, its six groups completed 2 to 3 writes in 30 s, the other two 287, and nothing named the node.
Only a sync of 20 s counted as a failure. Removing replicas for speed has its own cost, because a `protected` group must survive the loss of a node.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who judges | The node, from its log's syncs and its peers' heartbeats | Each primary, from acknowledgements. Those include the network and credit, and primaries could disagree |
| Which peers count | All, and one of three or more may be slow too | The median, which evicts a replica of a busy group among idle nodes. The slowest, with which two failing disks hide each other |
| Load or failure | Background work pauses from the first slow sync, and one fast sync restarts the count | Dividing by the bytes synced, which says nothing of other files' writes |
| One node for each region | A rank in the liveness znode | The controller's decision, which adds a dependency. Two reports within one ZooKeeper write get the same rank, and the name then decides |
| The excluded replica | Receives nothing, and later only the changes | A follower that no commit waits for. It would rejoin faster, but the pacer and the payloads' pins would each need an exception |

## Result

Measured once on a local cluster, with a preloaded library that delays the syncs. From 60 to 90 s after the fault, the six groups completed 285 to 287 writes, and the other two 284.
Two of the six had their primary on that node. The longest write before the exclusion took 20 s. One run of `check run --faults failing_disk --audit-rpo` kept every promise, with 2,201 writes.

A node whose foreground writes alone make its syncs take over 1 s, while its peers' take a tenth, still counts as failing. Reads for outgoing deltas, checkpoints and the deletion of files do not pause.

## A primary that one follower does not hear

That follower deposed the primary as crashed, which interrupted the commands in flight. In the last two ticks before a suspicion, a node now asks its other peers whether that boot's
heartbeats still reach them. If so, its takeover is a handover, and the commands continue. A wrong answer is safe either way. Listing the suspects in every reply was rejected, because a batched
reply can be older than a crash.

## Not built

- **Custody reports batched for each node pair.** With 4,000 groups on 32+32 nodes, a shard has 0.98 groups for each pair (calculated), so a batch would hold one report. Frames of one turn already share a write.
- **One retry policy and one `Timeouts` record.** The constants are still in their classes.
- **Deleting `AwaitAdmission`, `LogLimits` and `WriteAdmission`.** [Credit for memory](write-credit.md) replaces none of them.
