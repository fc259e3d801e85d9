# Two backups had no second copy after a long history

- **Found by** a model-run `check record --operations --branches`: 30 minutes, 3 groups, 5+5 nodes on 4 GB volumes, 230 node, disk and network faults, and 140 link cuts. Its output was lost.
- **Symptom.** `SECOND_COPY` was violated for two of south's backups of one group, at epochs 278 and 282, after about 10 minutes without faults.
- **Cause (inferred).** The checker ignored a documented limit: a region with 200 backups of a group accepts no copy until one is deleted.
  The workload creates far more backups than it deletes. A rerun of the seed on a busier machine passed, and ended at epoch 196 with 167 backups of one group in north.
  Its two fuller groups extrapolate to 200 between epochs 235 and 260. With 200 backups in north, real processes show the same symptom.
- **Also possible.** A copy needs three reserves free, which is 1.5 GiB of such a volume, and the rerun's fullest node ended at about that level.
  Reading that code found [three defects](second-copy-waits-for-space-that-it-does-not-need.md), which are fixed.
- **Fix.** While a copy is missing and its receiver is at the limit, `GroupAudit` reads and deletes one other backup there. It chooses a stand-down's backup only
  if both regions store it, so no copy is excused, and the timeout and the workload are unchanged. It makes room for its own last stand-down in the same way.
- **Failed attempt.** 60 seeds of `BranchSimulation` with up to 130 steps, which also awaited the copies before resolving the split, found no stuck copy.
- **Cost.** None in the service.
- **Test.** `GroupAuditIT`.

## The growth of descriptors and heap was no leak

The first run also saw a node's descriptors rise from 401 to 2,199. Measured in the rerun, on the node with the most:

| | Start | End | 90 s after deleting all groups and backups |
|---|---|---|---|
| Descriptors | 366 | 1,754 | 379 |
| Disk, MiB | 36 | 2,359 | 60 |
| Heap after a collection, MiB | 23 | 44 | 43 |

The descriptors are those of `OpenFileCache`: two per file, for at most 1,024 files per shard. By the class histograms, the remaining heap is mostly
`IndexCache`, which evicts only at its size limit, 7,000 further znodes (jobs are kept for 24 hours), and loaded classes. No heap dump was analysed.
