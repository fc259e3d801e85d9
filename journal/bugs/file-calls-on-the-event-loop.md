# File system calls blocked the event loop

**How it showed.** On ext4, a read of an unwritten block waited 4 s in `lseek(SEEK_DATA)` for a fold that was punching 4 million extents. Three other groups stalled, and two
primaries changed. The inline read path had been checked for `read`, but not for the calls that only look at metadata.

**Finding the others.** The simulator's volume now reports each access, and `EventLoopBlockingTest` records the stacks of those made in a task of the loop.

| Call on the loop | Now |
|---|---|
| `lseek` and `stat` for a hole | The read moves to a thread. A punch covers 64 MiB at a time, so that thread does not wait long either |
| `statvfs`, up to every 10 ms | Measured in the background. Callers get the last result |
| The rest of a partly written block, read again after its prefetch | The first write of the queue reads it without blocking, and keeps the content. That also removed the prefetch's expiry timer |
| The scans of `group diff`, backup comparisons, change counts and freeing deltas | Their steps are background queries |
| Digests and the upgrade check | On threads |

A comparison makes several dependent queries per step. One hand-off for each would have cost two per scattered block, so `Layers.runQueriesInBackground` captures both layers
once, and runs the whole step on a thread.

**Rejected.** Trusting a hole marker without the `lseek`. That check is what finds a lost write to the checksum file.

A repair's sync in the background failed `DamageTest`, which requires a repair to be durable when it returns, so it stays. Reading the blocks for another replica's
repair in the background failed `DamageUnderWritesTest`: a peer that answers heartbeats but no request for 4 s makes the requester rebuild itself. So that stays too.
Measuring the space only on demand failed `FullReplicaTest`, because each heartbeat then reported the space at the previous one. Polling alone did not pass either:
batched heartbeats already took up to the second that the test allows. A reply whose space has halved or doubled is therefore not batched.

**Changed tests.** `LogRetentionTest.givesUpRetentionOnFullVolume` polls the space during its 100 ms, instead of asking once after them. `BulkFilesTest.keepsAnAbandonedFileForASlowRead`
drew the delay of its slow read at random, and the new background work made that draw short. The delay is now always the former maximum.

**Open.** `ChangeSize.countChanges`, `ZeroDeltas`, `SourceDamage` and `CloneBlocks.findGap` read indexes inside decisions that cannot wait, and can seek in a base. Log entries that have left the cache
are read on the loop, and a repair writes its block there, because it must be atomic with its check of the layer. Falling back to upper bounds on a cache miss would make `diverged_bytes`
depend on the cache, so these need their callers changed.
