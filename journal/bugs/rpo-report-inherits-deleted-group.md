# A reused name inherits the deleted group's RPO record (open)

A model developer found it by reading. For a period that starts before a name was reused, `report rpo` has one row, which includes the deleted group's time and breaches.

**Cause.** The `RpoHistory` belongs to the name's log, which a deletion and a creation continue.

**No fix yet.** None was attempted. Clearing the history at a creation would erase the deleted group's breaches, which `--all` must report, and would miss the standby's record, because that applies no creation.
A fix needs each period's incarnation, in both regions, and a row for each. `--since` with the time of the creation gives the new group's figures.

**Test.** `RpoHistoryRecordingTest.newGroupDoesNotInheritRecordOfDeletedGroupWithItsName`, expected to fail, and seen to fail at its last assertion.

**Cost.** None.
