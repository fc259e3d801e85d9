# A standby at its limit dropped a point for good

A model tester of 0.4.0 found it, with the script `standby_at_limit_drops_point`. The point stayed in one region after the standby had room again.

**Cause.** The sender took an acknowledged snapshot for a stored point.

**Fix.** The standby reports whether it stores the point, which is otherwise copied later.

**Cost.** One field in each report.

**Tests.** `PointCopyTest.copiesAPointThatTheStandbyDidNotRetain`. A version with 1,000 points took a minute.
