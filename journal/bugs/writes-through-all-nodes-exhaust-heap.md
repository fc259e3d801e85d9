# Writes through all nodes exhausted the primary's heap

- **Found by** a model's reading of [the same bug for reads](reads-through-all-nodes-exhaust-heap.md), and then reproduced on a local cluster.
- **Symptom.** In a region of five nodes with 2 GiB of heap, each of the 16 groups that one node led had five disks, each written through another node with requests of 32 MiB.
  That node logged `OutOfMemoryError` within 5 s, before it had acknowledged a write, in two of two runs. The same writers through one node did not cause it.
- **Cause.** Only each gateway's `MemoryBudget` limited writes. The primary queued them all, so its memory grew with the number of nodes.
  A write's callbacks also retained its data for as long as its acknowledgement was held.
- **Fix.** Each shard's `WriteBudget` counts writes from arrival to commit, so a held acknowledgement takes none of it. Above 160 MiB a group gets a share of what is free of 256 MiB,
  and a paced or held group gets none. A write that does not fit is answered with `RetryLater`. The session's sequence numbers keep the order and reject duplicates, as after a lost message.
  A gateway resends the session's later refused writes together with a large one. With a separate delay for each, 41 refused writes took 6.5 s in the simulator instead of 1.5 s.
- **Rerun.** The 80 disks took 141 overlapping writes of 32 MiB, and in another run 3,840 mostly zero ones of 1 MiB. No node ran out of memory, and every disk read back as expected.
- **Cost.** A refused write crosses the region's network again, at intervals that grow to 400 ms. The effect on throughput was not measured.
- **Limit.** Refused writes of different sessions are not served in order of arrival, so one can wait for as long as an overload lasts.
  Groups that cannot commit keep their bytes. If several nodes have sent them over 192 MiB on one shard, another group's write waits unless it fits twice in what is free.
  Writes of up to 32 KiB, and messages that are still being received, are bounded only per gateway.
- **Tests.** `QueuedWritesTest`, `WriteBudgetTest`.
