# Brief read errors during a restore put lost blocks into its copies for good

- **Found by** a model tester of the unreleased fixes, with `brief_read_error_stores_lost_markers`.
- **Symptom.** Reads of one block of a backup failed for 7 s on all replicas. A restored group, the standby after a restore in place and the peer's copy of the backup then read it as `EIO`, and were `protected`.
- **Cause.** The first fix of read errors covered rewrites and images. A replica's refusal to supply a block still did not say whether its read or its checksum had failed, so the block counted as lost on all replicas.
- **Fix.** The refusal says so. A stored copy gets a marker only if every replica has read the block and found it wrong. Otherwise it waits, as for an absent replica.
- **Rejected.** A flag in `BlockLocation`, whose equality a repair relies on.
- **Tests.** The three cases of `LostBackupBlockTest` that end in `IfIntactReplicaHasReadErrors`.
- **Cost.** If the block is wrong on two replicas and has a bad sector on the third, the copy waits until that replica is rebuilt or replaced. A node of 0.4.0 sends no such flag.
