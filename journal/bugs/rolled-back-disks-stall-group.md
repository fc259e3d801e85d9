# Two rolled-back disks on half-full volumes stopped the group

Found by a model tester of 0.4.0, with `rolled_back_disks_stall_group`. After a restart of the region, no read succeeded in 80 s, and `status` showed no repair.

**Cause.** The newest replica serves only with a second one. Both followers needed an image that did not fit beside their old copies, and a copy was discarded or moved only beside two
members in sync. The repairs were invisible, because only a serving primary answered `ListRepairs`.

**Fix.**
- `SecondCopySpace` lets the oldest copy be discarded after 20 s, if the primary is intact and another running follower's copy is at least as new. So two copies contain the discarded one, and a restart still finds two complete ones.
- A follower that was asked counts as empty. It stays the oldest, so a delayed request cannot lead to a second discard.
- The controller counted unverified members as in sync, and so never used a spare node for them. It does now.
- A primary that does not serve answers `ListRepairs`, and `status` names the groups that accept no write and the nodes that lack space.

**Tests.** `RepairOnHalfFullVolumesTest`, whose case was expected to fail before. `SecondCopySpaceTest`, `ReplicaPlannerTest.movesWaitingSecondCopyToSpareNode` and
`NodeMaintenanceCommandTest.namesGroupsWhoseSecondCopyWaitsForSpace` were written with the fix, and not run without it. `discardOldestCopy` is the step in `model/replication.pml`.

**Cost.** The group is down for 20 s and one image, during which it has one current and one outdated copy. It still waits, with that line in `status`, if the oldest copy's volume would not hold the image,
if the other follower is down, or if the primary has damage.

**Wrong guesses.**
- The first step in the model lost a write: a primary that a recovery had passed over emptied the winner of the next comparison. The code already refuses that (`Replica.hasWonComparisonAfter`), and it is now the model's rule `WINNER_KEEPS_COPY`.
- A follower checks that discarding would suffice, but its available space stops at 0. One that used its reserve discarded its copy for nothing, so it is no longer asked.
- Discarding whichever copy frees enough was rejected: the newer one can be the only other holder of recent writes.
