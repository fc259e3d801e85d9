# A second restore after an overwrite stopped the group's writes again

- **Found by** a model tester of the unreleased fixes, with `second_restore_refuses_writes`.
- **Symptom.** The group was writable after the first restore of the clean point, and `refusing_writes` after the second.
- **Cause.** `PointSpace` examined only the newest abandoned point, which was then the small one between the restores.
- **Fix.** It examines the newest abandoned point of every segment.
- **Test.** `PointThinningTest.isWritableAfterASecondRestoreOfASparedPoint`, which failed before the fix.

**Cost.** While any large abandoned history is stored, the group may use the space down to 1/16 of a reserve.
