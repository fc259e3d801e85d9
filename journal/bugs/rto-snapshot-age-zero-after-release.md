# A takeover that lost writes had a snapshot age of 0

Found by a model tester of 0.4.0, with `rto_snapshot_age_zero_after_release`. A region released a group, its peer took over and wrote during a cut, and the region took the group back. `report rto` gave 0.

**Cause.** Two places took a logged record of the peer for its present state. `TakeoverAction` gave 0 to every region that held custody. `StandbyCompleteness` gave 0 for a final snapshot, although its sender may have taken the group back, and the result said "holds every write".

**Fix.** A region that holds custody records 0 only while its peer answers as its standby, and otherwise no age, which the report notes. A final snapshot has 0 only if the peer has answered the takeover's own query. Otherwise its age runs from the last answer, and the result says so.

**Rejected.** The time since the last contact is no bound for a region that holds custody: during a split it has contact, and still lacks the peer's writes.

**Test.** `ReportedTimesTest`: `takeoverAfterReleaseDoesNotUnderstateSnapshotAge` and the three other takeover tests. Only the first was seen to fail without the fix.

**Cost.** A release, a shutdown of that region and a takeover now report the time since the shutdown, although nothing was lost. The survivor cannot tell that from a cut.
