# The log retained for another replica deleted points, refused writes and stopped the mirror

Found by a model tester of 0.4.0 (`absent_node_deletes_points`, `absent_node_causes_enospc`, `full_replica_causes_enospc`, `absent_standby_node_holds_writes`). With one node down or full, nearly empty volumes lost recovery points, and a group with a schedule got `ENOSPC` or `standby_full` for good.

**Cause.** The log was discarded only at 0 available bytes. Thinning begins at one reserve, and a group with points stops at half of one, so 0 was never reached.

**Fix.** A checkpoint discards it from two reserves on, counting the reservations of resyncs and rebuilds, and keeps the tracked changes. Until a file is deleted, its size counts as available in the figure that each replica reports, so every decision about space gets the same answer.

**Test.** `RetainedLogSpaceTest.costsNoPointWriteOrMirroring` and `doesNotRefuseOrStallAResync`.

**Cost.** On a volume with under two reserves available, even a short absence is repaired by an incremental copy, and not from the log.

A higher threshold alone would still refuse a resync that needs the log's space. Ending the credit when the log drops a file, and not when the file is deleted, would show
a shortage for the duration of the deletion, and thinning acts at once. Bulk files got their credit [later](retained-bulk-files-refuse-resync.md).
