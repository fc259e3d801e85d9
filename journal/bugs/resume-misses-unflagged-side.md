# `mirror resume` succeeds while a silent side stays paused (open)

Found by a model tester of 0.4.0, with `resume_misses_unflagged_side`. No fix has been attempted.

**Cause,** according to the tester. The command expects a second side only if the group is flagged as split.

**Test.** `SilentRegionExitCodeTest`, expected to fail.
