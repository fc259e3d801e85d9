# An upgrade held an unheld copy again

A model tester of 0.4.0 found it, with the script `upgrade_restores_ended_hold`. After the upgrade from 0.3.0, both copies were held.

**Cause.** The converted hold looked like a new request, which every copy follows.

**Fix.** A converted hold or unhold has version 1, and only a copy that inherited its state follows that, as in 0.3.0.

**Cost.** It does not undo a conversion that 0.4.0 has made.

**Tests.** `ReleasedPointsTest.appliesAConvertedHoldOnlyToACopyWithoutAnUnholdOfItsOwn`.
