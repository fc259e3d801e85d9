# Read errors at a start deleted the log of a new group

- **Found by** a model, from reading, and reproduced in the replication simulator.
- **Symptom.** A group was created and written after the last checkpoint, and the log was unreadable at the next start on all replicas. After the errors had ended, a further start found nothing.
- **Cause.** A gap belongs to a group, and the start did not know this one. Only other groups' gaps kept the segments, and only their records were read again.
- **Fix.** After a start with a gap, the store keeps those files, and gives the gap to each group that it opens for the first time (`HiddenGroups`). A new group loses it at once, as it becomes complete.
- **Cost.** Those segments and their bulk files stay until the next start. The recovered copies are incomplete, so the group needs `group recover`. A second start before the node has loaded its placements still deletes them.
- **Rejected.** A gap of the shard in the manifest: with a really bad sector, nothing could end it.
- **Tests.** `RepairTest.laterStartFindsGroupWhoseRecordsWereAllUnreadable` failed before the fix. `ReadErrorTest.groupThatWasKnownAtStartInheritsNoGapAfterItsDeletion` guards against replaying entries into a discarded copy.
