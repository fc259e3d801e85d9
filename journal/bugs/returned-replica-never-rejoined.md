# A group stayed at two copies although its third node had returned with the data

**Found by** a model tester, on real processes, while testing [the fix for waiting copies](waiting-copy-kept-its-target.md).

**How it showed.** A node was down for longer than `repair_delay`, and the repair chose a spare on which the group did not fit. The node returned with its
copy, but the group kept waiting for the spare.

**Cause.** The controller required space for a whole image on the returned node, and counted that node's own copy as used space. The copy is deleted only
once all replicas are in sync.

**Fix.** Nodes already publish the sizes of outdated copies. `ReplicaPlanner.reuseStoredCopy` moves a waiting replica of an under-replicated group to a node that
has one, if the group fits there, and not on the present target, with each node's own copy counted as free. It changes only `replicas`. The node then
catches up from the log or discards its copy, as any outdated follower does.

**Cost.** The controller plans again whenever a published size changes. No format changes.

**Limits.** A copy under 1% of its node's capacity is not published, and a node with under 5% free beyond its reserve is not chosen.

**Tests.** `ReplicaPlannerTest.reusesCopyOfReturnedNode` and `doesNotAlternateBetweenStoredCopies`.
