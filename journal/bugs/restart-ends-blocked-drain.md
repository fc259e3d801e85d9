# A restart made an unfinished drain report success

**Found by** a model tester, on real processes.

**How it showed.** A drain waited for space on its target, and the draining node restarted. `node drain` then exited with 0 and `blocked_drains` was empty,
although only two copies were in sync and the third was still on the draining node.

**Cause.** The drain counted the placements that name the node. The controller had removed it from `replicas`, and the restart removed it from the in-sync set.
A pause or a full volume removes it in the same way.

**First fix, which failed.** The drain also counted a copy whose size the node published. But a node published no size while it was down, for up to 10 s after its
start, or for a copy under 1% of its capacity. At 94 TB a node, that is the usual group.

**Fix.** `Placement.formerReplicas` names each replaced node until all replicas are in sync. The record's constructor clears the list, so the znode update that
admits the last successor also releases the former nodes, which is the condition under which they delete their copies. `node list` counts the same holders:
it used to show 0 replicas for a node whose copies had only begun to move.

**Rejected.** Releasing each former node when its own successor is in sync. With a second replica missing, the drain would again end at two copies.

**Cost.** A drain also waits for the repair of another replica of a group that is leaving the node.

**Test.** `MaintenanceTest.countsCopyOfDrainingNodeThatLeftInSyncSetOrStopped`.
