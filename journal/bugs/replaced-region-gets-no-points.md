# A replacement region got no points

A model tester of 0.4.0 found it, with the script `replaced_region_gets_no_points`. The group was protected, and no point counted as uncopied.

**Cause.** `awaitsCopy` was only ever cleared.

**Fix.** A peer that has lost state is offered every point again.

**Cost.** One exchange and two log entries for each point that the peer still has.

**Tests.** `PointCopyTest.copiesAllButTheLocalPointsToAReplacementRegion`.
