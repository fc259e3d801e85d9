# A schedule entry that was added again shortened the standby's points

- **Found by** a model tester of the unreleased fixes, with `readded_entry_shortens_standby_points`.
- **Symptom.** During a cut, one apply removed an entry and the next added its period with a lower `keep`. Only the standby shortened the existing points, and no dry run said so.
- **Cause.** One delta carried both applies, which looked like one that lowers `keep`.
- **Fix.** From feature level 2, the layout records when each entry was added (`ScheduleOrigins`). The standby pairs two entries only if that time is the same.
- **Test.** `PointRetentionTest.keepsADailyPointOnAStandbyThatSkipsTheRemovalOfItsEntry`, which failed before the fix.

**Cost.** A new field of the layout. If an entry is removed, added again and then shortened within one delta, the standby keeps the longer retention.
