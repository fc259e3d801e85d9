# The backup of a restore in place cannot be compared (open)

Found by a model tester of 0.4.0, with `undone_restore_has_no_comparison`. No fix has been attempted.

**Cause,** according to the tester. `backup run` needs a fork, and that backup has none of its own.

**Test.** `UndoneRestoreComparisonTest`, expected to fail.
