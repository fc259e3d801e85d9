# One `region stop` stops the region again after its restart

Found by a model tester, with `region_stop_acts_twice`. The response was lost, and the command's retry reached the restarted nodes.

**Cause.** The retry read a new change count, and the order had no request ID.

**Fix.** The [request records](../request-records.md) answer the retry with the first response. If the first attempt's node failed before it stored that, the stop order's version shows that it acted.
The command then waits 15 s for the nodes to exit, and otherwise exits with 1 and says that they were started since.

**Test.** `RepeatedRequestsTest.repeatedStopDoesNotStopRestartedRegion`. `RepeatedMaintenanceTest` shows that the retry has the same ID.

**Cost.** None beyond that of the records.
