# Resent writes saturate a primary's network (open)

- **Found by** an independent, model-run tester of the fix in [writes-through-all-nodes-exhaust-heap.md](writes-through-all-nodes-exhaust-heap.md), which introduced it.
- **Symptom.** 24 paced groups of one node each had 8 MiB of writes outstanding through each of five nodes. That node received its full 1 Gb/s for 3 MB/s of accepted writes,
  and a healthy group's 4 KiB writes took 10 s, against 7 to 16 ms before that fix.
- **Cause.** A gateway resends each refused write with its data within 400 ms, on the connection that all of the shard's groups share.
- **Not fixed,** for lack of time. A gateway could ask without the data until the write fits. The earlier fix stays, because without it such loads can end the node.
- **Test.** `QueuedWritesTest.resendsNoDataWhileTheBudgetStaysFull` is expected to fail.
