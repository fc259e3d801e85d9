# A resumed verification skipped a replaced disk

Found by a model tester of 0.4.0, with `checkpoint_skips_replaced_disk`. It reported the new disk as identical, with the removed disk's bytes.

**Cause.** A checkpoint identified disks by name and size, and replicas by node. Rebuilt, wiped and reseeded replicas were skipped too.

**Fix.** Each digest carries a `replica_id`, made of a random ID of the copy, the last disk removal and the last stand-down. A resumed run asks every replica for it first. The copy's ID is stored from feature level 2, so a restart alone repeats nothing.

**Test.** `GroupVerifyCommandTest.startsAgainIfReplicaHasAnotherId` and `ReplicaVerificationTest.replicaIdOutlastsRestartButNotRebuildOrReseed`.

**Cost.** One small digest for each resumed group. A checkpoint file of 0.4.0 starts again.
