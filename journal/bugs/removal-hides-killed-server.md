# A disk removal did not report the server that it killed

Found by a model tester of 0.4.0 (`removal_hides_killed_server`). The removal's backup lacked the flush.

**Cause.** The stop was logged without a request ID.

**Fix.** It has the ID, and the result names the kill.

**Test.** `DiskLifecycleTest.removalListsItsServerAsStoppedAndReportsItsKill`.

**Cost.** None.
