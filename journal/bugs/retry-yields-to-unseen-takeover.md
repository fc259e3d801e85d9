# A retried resync stands down to a later takeover

Found by a model tester of 0.4.0, with `retry_yields_to_unseen_takeover`. A resync without `peer_epochs` was refused during a cut. Its retry yielded to a takeover that had followed the submission.

**Cause.** A job cannot record the peer's custody during a cut, so the peer's first answer counted as confirmed.

**Fix.** The peer reports the age of its custody, and the stand-down is refused with `epoch_changed` if that is below the job's age. The offset between the regions' clocks cancels out.
Refusing every such retry would have broken the manual's resync across a heal. Counting takeovers would have missed a first one that follows the submission.

**Test.** `TakeoverDuringResyncTest.retriedResyncDoesNotYieldToLaterTakeover`. The simulator's operator now stamps a stand-down with its region's wall clock, as the API does.

**Cost.** Two message fields. A clock that steps, or differs between one region's nodes, can refuse a resync that was submitted during a cut; a new one, with the link up, reads no clock.
The check misses a takeover within a second of the submission, one that has left the peer's request table, and any with a node of 0.4.0.
