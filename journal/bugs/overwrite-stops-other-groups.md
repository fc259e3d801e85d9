# One group's overwrite stopped the writes of quiet groups for a day

- **Found by** a model tester of the unreleased fixes, with `overwrite_stops_other_groups`.
- **Symptom.** Below half a reserve, a group that had written 6 MiB got `ENOSPC`, although another had filled the volumes.
- **Cause.** `PointSpace` stopped every group that had written 1/16 of a reserve since its oldest point, however long ago.
- **Fix.** Above 1/16 of a reserve, a group is stopped only if its writes of the last 24 hours exceed half the available space.
- **Test.** `PointThinningTest.letsAGroupThatGrowsSlowlyUseTheSpaceThatAnotherHasLeft`, which failed before the fix.
- **What failed.** With all the available space as the threshold, four existing tests failed: in three, an overwrite of a quarter of a reserve was not stopped.

**Cost.** Quiet groups use up more of the last half of a reserve. A group that writes over 1 GiB a day on a large volume is still stopped by another's overwrite, because a primary knows only its own group's growth.

**Still open.** `letsABusyGroupUseTheSpaceThatAnotherHasLeft` shows that, and is expected to fail. Stopping only the fastest group of a node was considered, and not built. A group that writes
2 GiB a day would use up the remaining half reserve before any point can be removed, and then stop the quiet groups and the restored one too. Only a quota for each group can stop an overwrite early enough.
