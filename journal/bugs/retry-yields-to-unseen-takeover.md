# A retried resync stands down to a later takeover

Found by a model tester of 0.4.0, with `retry_yields_to_unseen_takeover`. A resync without `peer_epochs` was refused during a cut. Its retry yielded to a takeover that had followed the submission.

**Cause.** A job cannot record the peer's custody during a cut, so the peer's first answer counted as confirmed.

**Fix.** The peer reports the age of its custody, and the stand-down is refused with `epoch_changed` if that is below the job's age. The offset between the regions' clocks cancels out.
Refusing every such retry would have broken the manual's resync across a heal. Counting takeovers would have missed a first one that follows the submission.

**Test.** `TakeoverDuringResyncTest.retriedResyncDoesNotYieldToLaterTakeover`. The simulator's operator now stamps a stand-down with its region's wall clock, as the API does.

**Cost.** Two message fields. A clock that steps, or differs between one region's nodes, can refuse a resync that was submitted during a cut; a new one, with the link up, reads no clock.
The check needs both regions upgraded.

**Second fix.** The first missed two cases. The age came from the request table, which forgets a takeover after 256 requests. It now comes from the group's history, whose oldest event at that epoch gives a lower bound even after 1,000.
And a query that had waited for the link dated its answer up to a second too early. If the verdict depends on that, the query is now repeated once.
The tests are `retriedResyncDoesNotYieldToLaterTakeoverOfABusyGroup` and `resyncThatWaitsForTheLinkDoesNotYieldToTakeoverJustAfterItsSubmission`.

**Found by the simulator** (seed 41 of `keepsScheduledPointsUnderFaults`, after the second fix had changed its schedule): once the survivor's clock had stepped back, every new resync without a peer's epoch was refused.
A primary now remembers its count of request records when it first reads a takeover, and a job that was submitted at a higher count skips the comparison of clocks (`newResyncYieldsAlthoughThePeersClockDatesItsTakeoverInTheFuture`).

**What remains** is a takeover that follows the submission by less than the query's one-way delay. Without synchronized clocks, that run looks to both regions like one in which the takeover came first and the delays of query and answer were swapped. `peer_epochs`, which the CLI sends, has no such window.
