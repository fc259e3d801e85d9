# A copy waited for space although another node had room

**Found by** the model developer who fixed [the first choice of a node](replica-placed-on-node-that-it-does-not-fit.md).

**How it showed.** The target of a repair had over 5% free, but less than the group's size. The group kept two copies, also once another node had room. A drain never ended.

**Cause.** The controller revised a choice only below 5% free. Free space alone cannot tell a copy that does not fit from one that is partly stored.

**Fix.** A primary that has waited 10 s for a follower's space reports the node and the image's size in its liveness record (`WaitingCopy`). If the group needs that
copy, the controller chooses a node with more space on which it fits. It changes only `replicas`, never the in-sync set. The primary reports an outdated copy only
while two intact members run, and that copy's node deletes it only when all three replicas are in sync and `CopyGuard` does not keep it.

**Rejected.** Redirecting a move for racks or load too. The controller forgets a small group's size with the report, so it would start the same move again, and copy the
group without end. Such a move is cancelled if the size is published. Otherwise it still waits, with three copies in sync.
`ReplicaPlannerTest.endsWaitingMoveOfGroupWithoutPublishedSize` is expected to fail.

**Cost.** A new field in the liveness record, with the 64 smallest waiting copies of a node's primaries. While a waiting group grows, that record is rewritten every 5 s.
An outdated replica that would fit after being discarded may now be rebuilt on another node instead.

**Tests.** `ReplicaPlannerTest`, from `replacesTargetThatTheGroupHasOutgrown` on. That test was expected to fail, and its set-up now includes the primary's report; without one it
is the case of `keepsTargetOfPartlyStoredCopy`. Also `FullReplicaTest.reportsCopyWhileItWaitsForSpace`, `FullReplicaTest.reportsOutdatedCopyOnlyWhileTwoMembersRun` and
`MaintenanceTest.publishesSmallestWaitingCopiesOfPrimaries`.
