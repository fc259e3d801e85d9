# `resync apply` fails without mentioning its takeover (open)

Found by a model tester of 0.4.0, with `plan_error_hides_takeover`. No fix has been attempted.

**Cause,** according to the tester. `JobCommand.submitJobs` treats an accepted job without rows as nothing done, although it carried the takeover.

**Test.** `SilentRegionExitCodeTest`, expected to fail.
