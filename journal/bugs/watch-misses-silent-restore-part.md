# `job watch` calls a refused restore done (open)

Found by a model tester of 0.4.0, with `watch_misses_silent_restore_part`. No fix has been attempted.

**Cause,** according to the tester. A restore with `--at` is not known to have a part in each region.

**Test.** `SilentRegionExitCodeTest`, expected to fail.
