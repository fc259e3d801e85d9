# A standby that skipped an apply shortened its points' retention

A model tester who attacked the fixes for 0.5.0 found it, with the script `skipped_apply_shortens_standby_points`. During a cut, one apply removed `1d/30d` and another added `1h/2h`. The standby deleted its daily points a day later.

**Cause.** The standby took the difference between two mirrored schedules for one apply that had replaced the entry.

**Fix.** A standby shortens a retention only if an entry with the same `every` has a lower `keep`.

**Cost.** After one apply that changes an entry's `every` and lowers its `keep`, the standby's existing copies keep their longer retention.

**Not fixed.** If an entry is removed and added again with the same `every` and a lower `keep`, a standby that gets both in one delta shortens its copies, and the active region does not.

**Test.** `PointRetentionTest.keepsADailyPointOnAStandbyThatSkipsTheRemovalOfItsEntry`.
