# A restore after an overwrite held the writes for good

A model tester of 0.4.0 found it, with the script `restore_after_overwrite_holds_writes`. The restore was done, but the group stayed `standby_full`.

**Cause.** The restore was mirrored as a delta with data, which the full standby refused.

**Fix.** The standby builds the restored snapshot on its own copy of the point (`PointAdoption`). `PointSpace` lets such a group use nearly all the remaining space.

**Cost.** One more snapshot for each restore. A standby that lacks the point still needs space for the delta.

**Tests.** `PointThinningTest.isWritableAndProtectedAfterTheRestoreOfASparedPoint`.
