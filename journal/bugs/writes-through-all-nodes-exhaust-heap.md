# Writes through all nodes exhaust the primary's heap (open)

- **Found by** a model's reading of [the same bug for reads](reads-through-all-nodes-exhaust-heap.md), and then reproduced on a local cluster.
- **Symptom.** In a region of five nodes with 2 GiB of heap, each of the 16 groups that one node led had five disks, each written through another node with requests of 32 MiB.
  That node logged `OutOfMemoryError` within 5 s, before it had acknowledged a write, in two of two runs. The same writers through one node did not cause it.
- **Cause.** Only each gateway's `MemoryBudget` limits writes. The primary queues them all, so its memory grows with the number of nodes.
- **Not fixed,** and no fix was tried. Unlike a read, a write brings its data, so it cannot wait on the primary. It would have to be refused above a limit
  and resent, together with its session's later writes. That limit needs shares, or the writes of held groups would block healthy ones.
- **Test.** `QueuedWritesTest` is expected to fail.
