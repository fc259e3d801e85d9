# Reads through all nodes exhausted the primary's heap

- **Found by** an independent, model-run test of clients.
- **Symptom.** In a region of five nodes, each of the 16 groups that one node led had a reader on every node, with 64 MiB of reads outstanding.
  That node ended with `OutOfMemoryError` after 3 s, without any fault.
- **Cause.** Only each gateway's `MemoryBudget` limited reads. A primary ran them all at once, so its memory grew with the number of nodes.
- **Fix.** A read of over 32 KiB waits in its shard's `ReadQueue`: 128 MiB in all, 32 MiB per calling node, served round-robin. It counts until its response
  has been written or dropped. It enters after the lease check, so a stalled group holds nothing. A read that waited over 5 s is refused at its turn and resent,
  which discards those of failed callers. Live reads of restored groups wait for their origin's reads, and have a second queue, because sharing one would deadlock.
- **Rejected.** Queueing inside `DiskReader`: a restored group must list its gaps in the same task as its local read.
- **Cost.** One node's clients have at most 32 MiB of large reads running per shard of another node. An empty frame follows each such response.
  Four failed callers can delay a shard's large reads until their connections time out.
- **Limit.** Reads of up to 32 KiB are still bounded only per gateway. A restored group's read stops counting if it is unanswered after 2 s,
  so that a stalled origin only delays other restored groups. Such reads are then also bounded only per gateway.
- **Tests.** `UnsentReadsTest`, `ReadQueueTest`, `BulkSendCompletionTest`.
