# Two runs of `backup run` mix their output (open)

Found by a model tester of 0.4.0, with `orphaned_run_corrupts_repeated_result`. No fix has been attempted.

**Cause,** according to the tester. Both use one temporary file, which the first run's child still holds.

**Test.** `OrphanedRunTest`, expected to fail.
