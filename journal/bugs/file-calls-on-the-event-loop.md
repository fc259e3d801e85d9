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
| Counts of changes for a status, a resync or a full standby | Tried on cached indexes, and otherwise counted in the background. A reply is built again once its counts exist (`ChangeSizes`), so only a timeout makes it show bounds |
| A clone's gaps | The same attempt. After a miss, a thread prefetches the index and the task is repeated. That run may block, or indexes larger than their cache would repeat it forever |
| Log entries that have left the cache | Read in the background. A joiner then never sees the end of a growing log, so a read that covered the rest of the log at its start counts as reaching it |
| Supplying, locating, writing and syncing a damaged block | Background reads. The write had seemed to need the loop for atomicity with its check, but folds and deletions already wait for earlier reads |

A comparison makes several dependent queries per step. One hand-off for each would have cost two per scattered block, so `Layers.runQueriesInBackground` captures both layers
once, and runs the whole step on a thread.

**Rejected.** Trusting a hole marker without the `lseek`. That check is what finds a lost write to the checksum file.

Reading the blocks for another replica's repair in the background failed `DamageUnderWritesTest` twice: a peer with a slow disk answers heartbeats but no
request, so each repetition started another read, and after 4 s the requester rebuilt itself. The peer now answers a repetition with `RepairDelay`.
Measuring the space only on demand failed `FullReplicaTest`, because each heartbeat then reported the space at the previous one. Polling alone did not pass either:
batched heartbeats already took up to the second that the test allows. A reply whose space has halved or doubled is therefore not batched.

**Changed tests.** `LogRetentionTest.givesUpRetentionOnFullVolume` polls the space during its 100 ms, instead of asking once after them. `BulkFilesTest.keepsAnAbandonedFileForASlowRead`
drew the delay of its slow read at random, and the new background work made that draw short. The delay is now always the former maximum.

`StoreFixture.repairBlocks` and `EqualChecksumsTest` now wait for the repair's callback, with the same assertions.

**Found later.** `SourceDamage` now looks up a lost block in the background, and the transfer repeats its read until the answer is there. An entry that a
checkpoint archived during its background read was located on the loop; that read is now repeated.

**Left on the loop.** The repeated search of a clone's gaps. A transfer whose indexes are not cached is ordered by the upper bound of its size.
