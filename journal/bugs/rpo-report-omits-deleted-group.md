# The RPO report omitted a deleted group's breaches

Found by a model tester's reading of 0.4.0, without a script. Deleting a group removed it from `report rpo --all` for earlier periods too.

**Cause.** The command asked for the records of the groups that exist now, although a deleted group keeps its record.

**Fix.** With `--all`, each region adds its deleted groups, and the report lists those that have a record in the period.

**Test.** `ReportRoutesTest`, and `ChangedRpoReportTest.reportOfAllGroupsIncludesOneThatWasDeletedSince`.

**Cost.** One query for each deleted group. Names and selectors [followed later](rpo-selector-omits-deleted-group.md).
