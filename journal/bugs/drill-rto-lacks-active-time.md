# A drill without servers had no region and no active time

Found by a model tester of 0.4.0, with `drill_rto_lacks_active_time`.

**Cause.** A clone got its timeline only when `ServerStartup` had servers to start or dependencies to await.

**Fix.** Every active drill logs one. Its time is that of the entry that created the drill, so a change of primary does not move it.

**Test.** `ReportedTimesTest.drillWithoutServersRecordsItsActivation`.

**Cost.** One log entry for each such drill, of a kind that 0.4.0 reads.
