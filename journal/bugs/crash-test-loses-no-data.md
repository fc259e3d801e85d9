# A crash test could lose no data

- **Found by** running the planted bugs: `merged-bulk-index-unsynced` failed no test, on 0.2.0 either.
- **Cause.** `BulkIndexMergeTest.survivesACrashAtEachWrite` crashed a `copy()` of the volume, on which everything is durable.
- **Fix.** It uses `InMemoryVolume.copyAfterCrash`, which drops unsynced changes. The product passes, and the planted bug is caught.
