# Two files for the manifest

**Problem.** One bad sector in a shard's manifest made the node start that shard empty. At 94 TB a node, that rebuilds 23.5 TB because of a file of 1.4 MiB.

| Option | Verdict |
|---|---|
| Keep the previous manifest as the fallback | Wrong. The checkpoint deletes the log and the runs that it names, and folds overwrite its base |
| Write the content twice into one file | Atomic, and needs no second sync, but a lost inode or a truncation takes both |
| Two files, both durable before the checkpoint counts as complete | Chosen. One more write and file sync per checkpoint, on a background thread |

The files need no sequence number. After a crash between the renames, the old and the new manifest are both valid, because nothing has been freed yet.
That holds only until the start deletes the files that its chosen manifest does not name, so it first overwrites the other copy.

**Tests.** `RecoveryTest.opensWithEitherCopyOfManifest` and `losesNothingIfManifestIsDamagedAfterPowerLossInCheckpoint`. The test of the refusal,
`refusesDamagedOrMissingManifestWithoutDeletingData`, now damages both files, as does `DamagedShardIT`, which also checks that one damaged file costs no shard.
The tests that count a shard's files or space allow for the copy.

**Open.** A damaged record header in the shared log still costs the shard.
