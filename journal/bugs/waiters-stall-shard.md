# Thousands of clients that waited for memory delayed their whole shard

- **Found by** a model's reading of the code, and reproduced on a local cluster.
- **Symptom.** 6,000 connections waited for a held group. A healthy group of the same shard fell from 34,900 to 1,160 small reads per second,
  and a write beside them took 3.9 s (one run each, on a shared machine).
- **Cause.** Each reservation, release and closed connection made `MemoryBudget` test every waiter on the shard's loop, although none could proceed.
  There was no recursion: a retry runs in a later task.
- **Fix.** `WaiterQueue` knows its smallest request, and is not traversed unless that fits. The order of service is unchanged.
- **Limit.** While a small request fits, the larger ones before it that do not fit are still visited. So is each group with a waiter.
- **Test.** `MemoryBudgetTest.visitsNoWaiterOfAFullGroupForAnotherGroupsRequest`.
