# A deleted group's name stays taken after a second takeover (open)

Found by a model tester of 0.4.0, with `second_takeover_keeps_deleted_name`. No fix has been attempted.

**Cause,** according to the tester. The two conditions of `ReleaseCompletion.releaseKeptDeletion` then never hold together.

**Test.** `TakeoverDuringResyncTest`, expected to fail.
