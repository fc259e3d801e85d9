# `resync apply` fails without mentioning its takeover

Found by a model tester of 0.4.0, with `plan_error_hides_takeover`.

**Symptom.** `resync apply` exited with 1 and only "did not answer", after it had raised north's epoch.

**Cause.** An accepted job without rows counted as no change, although its submission had stored the plan's takeover.

**Fix.** The command names the accepted takeovers and the command that finishes the plan, prints an `incomplete` result and exits with 4. A silent second region gave exit code 1 for other jobs too, and now gives 4.

**Test.** `SilentRegionExitCodeTest.planReportsTakeoverThatItHasSubmitted`.

**Cost.** None.
