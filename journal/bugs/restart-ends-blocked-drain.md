# A restart made an unfinished drain report success

**Found by** a model tester, on real processes.

**How it showed.** A drain waited for space on its target, and the draining node restarted. `node drain` then exited with 0 and `blocked_drains` was empty,
although only two copies were in sync and the third was still on the draining node.

**Cause.** The drain counted the placements that name the node. The controller had removed it from `replicas`, and the restart removed it from the in-sync set.

**Partial fix.** The drain and `blocked_drains` also count a copy whose size the node publishes, until all replicas of that group are in sync.

**Cost.** A drain also waits for the repair of a group that had left the node earlier, while the node still stores its copy.

**Open.** A node publishes no size while it is down, for up to 10 s after its start, or for a copy under 1% of its capacity. The drain still returns early in
those cases, so a `node drain` that is polling during the restart does. A complete fix records the replaced node in the placement until its successor is in
sync. That changes a stored format, and there was no time to attempt it.

**Tests.** `MaintenanceTest.countsPublishedCopyOfRestartedDrainingNode`. `countsUnpublishedCopyOfRestartedDrainingNode` is expected to fail.
