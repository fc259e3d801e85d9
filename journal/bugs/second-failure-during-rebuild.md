# A second failure during a rebuild stops a group's writes (open)

A model found it while writing, and left it unbuilt in, [an earlier design](../background-work-at-94-tb.md). It is shown by `SecondFailureTest.acknowledgesWriteAfterSecondFailureDuringRebuild`, which is expected to fail. Nothing is lost.

**Cause.** A write needs two members, and a joiner becomes one only when its image is complete.

**Not fixed.** This was studied by reading; no code and no model of it was written. The only way that keeps every write on two disks is to let the joiner store the new entries beside its unfinished image. That needs:

- A durable log that does not continue the replica's own. The store has one contiguous log for each group, and an installed image replaces it.
- A new kind of member in the placement, stored before the first such commit. Otherwise, once the primary is lost, the failed member returns with a complete but shorter log, and `group recover` continues from it although the joiner has later writes.
- A comparison, a recovery and a `CopyGuard` that join one node's log to another's later entries, and a rule that the joiner's entries start no later than the failed member's end.
- A bound on those entries, which the joiner can neither apply nor fold until the image ends. The primary's log after an image is discarded for space today, and these could not be.

That changes the invariant that a named boot holds every committed entry, and so all of `model/replication.pml`. The gain is also smaller than it looks: such a write is on two disks, but is usable only with the failed member's disk or the primary's.
If that member is lost for good, acknowledging it promises more than one remaining copy can keep.

**Cost of leaving it.** Writes wait until the member returns or the image ends. That copy goes before all others, with permits of its own.
