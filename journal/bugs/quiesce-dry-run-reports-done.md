# A dry run accepts a freeze that cannot work (open)

Found by a model tester of 0.4.0, with `quiesce_dry_run_reports_done`. No fix has been attempted.

**Cause,** according to the tester. The checks are part of `GroupFreeze`, which a dry run omits.

**Test.** `QuiescenceDryRunTest`, expected to fail.
