# The capacity report includes a lost node's free space (open)

Found by a model tester of 0.4.0, with `capacity_counts_lost_node`. No fix has been attempted.

**Cause,** according to the tester. `UsageHistory` repeats a node's last sample until the node is removed.

**Test.** `LostNodeCapacityTest`, expected to fail.
