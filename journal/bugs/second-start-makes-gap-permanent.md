# A second start during read errors made a log's gap permanent

- **Found by** a model tester of the unreleased fixes, with `restart_during_read_errors_loses_log`.
- **Symptom.** Reads of the log failed during two starts of all three nodes, and another group logged a record in between. After the errors had ended, 40 acknowledged writes were intact on every disk, and only `group recover --accept-data-loss` resumed the group, without them.
- **Cause.** The second gap replaced the first, and was marked as one that is never read again.
- **Fix.** The gaps are joined. A later start reads the segments of both in order, and skips an entry that the log already has. An entry of another term at such an index leaves the gap in place.
- **Test.** `ReadErrorTest.laterStartReadsGapsOfTwoStarts`.
- **Cost.** The segments of both gaps stay until the replica has caught up, as they did before.
