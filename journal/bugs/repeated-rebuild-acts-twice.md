# A repeated `group rebuild` copies the replica again (open)

Found by a model tester of 0.4.0, with `repeated_rebuild_acts_twice`. No fix has been attempted.

**Cause,** according to the tester. The request ID does not reach `ReplicaRebuild`.

**Test.** `RepeatedMaintenanceTest`, expected to fail.
