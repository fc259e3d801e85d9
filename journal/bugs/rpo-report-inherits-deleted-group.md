# A reused name inherited the deleted group's RPO record

- **Found by** a model developer, by reading.
- **Symptom.** For a period that started before a name was reused, `report rpo` had one row, with the deleted group's time and breaches. So had the console's chart.
- **Cause.** The `RpoHistory` belongs to the name's log, which a deletion and a creation continue.
- **Fix.** From feature level 2, each period has an incarnation: the epoch of the deletion that preceded the group's creation. The mirrored layout has it, so the regions agree. A primary splits the history by it, and the report has a row for each.
- **Rejected.** Clearing the history at a creation would erase the deleted group's breaches, and miss the standby, which applies no creation. Splitting at the times of creations depends on both regions' clocks. A stored history for each deleted group needs a limit on their number.
- **Cost.** One number for each period. Time from before the upgrade counts for the next incarnation that has a record.
- **Tests.** `RpoHistoryRecordingTest.newGroupDoesNotInheritRecordOfDeletedGroupWithItsName`, `RpoHistoryTest.givesEachIncarnationItsOwnBreachesAndLag`.
