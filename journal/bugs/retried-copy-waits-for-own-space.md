# A retried copy waited for the space that it had used itself

Found by a model tester of [the fix for two rolled-back disks](rolled-back-disks-stall-group.md), with `retried_copy_waits_for_own_space`.
An image of 240 MiB stopped at a flipped bit after 200 MiB. The block was repaired, but the receiver stayed `waiting_for_space`, and the group stayed down.

**Cause.** The primary learned a follower's staged bytes only from the rejection of a session. It dropped that reply if it had begun to wait for space first, and a follower with a matching log sent none.
It then required space for the whole image beside the staged part, and never asked again.

**Fix.** The primary sends a `CopyProbe` every 2 s to a follower that waits for space for a copy. The follower rejects it, as 0.4.0 does too, and the primary takes only the staged bytes from the reply.

**Test.** `RepairOnHalfFullVolumesTest.resumesImagesThatHaveUsedMostOfTheAvailableSpace` failed before the fix.

**Cost.** Two small messages every 2 s for each waiting replica. The format of no message changes.

**Rejected.** Judging the space only after the new session's first reply: an acknowledgement has no staged bytes.
