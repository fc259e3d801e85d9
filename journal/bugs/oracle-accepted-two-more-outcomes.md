# The simulator's oracle accepted two more outcomes without a review

Commit a8779638 made the oracle accept two outcomes because seeds had failed. Reverting it and running 400 seeds reproduced neither failure, so each
outcome got a directed test.

## A write that succeeds behind an `ENOSPC`

The oracle accepted any later write of the burst. That covered two cases.

| Later request | Documented | Finding |
|---|---|---|
| Zeroes or a trim | Goes on, because it frees space | Right, and tested by `GatewayTest.appliesZeroesThatFollowAWriteWithoutSpace`. The original oracle was wrong to refuse it |
| A write with data | Fails too | **A bug.** The gateway reports `ENOSPC` only after it has fenced its session. A write that arrived during that round trip went to the new session, and could succeed |

The gateway now fails those writes too (`GatewayTest.failsWriteThatWasSubmittedBeforeAnEarlierOneReportedNoSpace`, which failed before), and the oracle accepts only zeroing.
The simulator's client sends a burst at one instant, so it was probably zeroing that failed the seeds.

## A restore that returns to an ancestor of a mirrored version

If the side that stood down wrote nothing, its backup is an ancestor of the survivor's mirrored state. The original oracle demanded those mirrored writes
on the disks after the operator had restored that backup, which no correct restore can satisfy (`RestoreOfAncestorTest`). But the loosened oracle demanded them
nowhere. `ContinuityChecks.beginRestore` now demands them in the backup that the restore makes, also in the cases that the original exempted.
