# A server that was stopped for a disk removal counted as running

Found by a model tester of 0.4.0 (`suspended_server_counts_as_removed`). It had no condition, and the hooks omitted it.

**Cause.** One list served both the plan and the reports.

**Fix.** Only the plan omits it. It is `pending`.

**Test.** `DiskLifecycleTest.removalListsItsServerAsStoppedAndReportsItsKill`.

**Cost.** None.
