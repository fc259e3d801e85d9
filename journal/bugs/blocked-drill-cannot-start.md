# `server start --force` refused a blocked drill

Found by a model tester of 0.4.0 (`blocked_drill_cannot_be_started`). The refusal was `group_is_drill`.

**Cause.** It used the preconditions of a custody change.

**Fix.** It needs only an active group.

**Test.** `OrderedRecoveryTest.startsABlockedDrillOnRequest`.

**Cost.** None.
