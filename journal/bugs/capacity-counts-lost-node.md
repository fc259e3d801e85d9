# The capacity report included a lost node's free space

Found by a model tester of 0.4.0, with `capacity_counts_lost_node`.

**Cause.** `UsageHistory` repeats a down node's last sample to keep the growth steady, and the report took its sums from there. A draining node's space counted as free too, and adding or removing a node as growth.

**Fix.** The sums omit nodes that are down, and the free space omits draining ones. The report names both, and the command exits with 4 for the former. An added node shifts the earlier samples. A removal restarts them, because they may include the rebuild of its replicas.

**Wrong guess.** The first fix took a ZooKeeper session for a running node, and the script still failed: `status` already counted the node as down, by its probe of the members. The report now uses that probe too.

**Test.** `CapacityRoutesTest`. Its `extrapolatesTheLastWeekAndKeepsStoppedNodes` asserted the bug. The replacement has the same history and growth, and the running node's space. Only the case of the lost node was seen to fail without the fix, in a former test.

**Cost.** The growth is unknown for an hour after `node remove`.
