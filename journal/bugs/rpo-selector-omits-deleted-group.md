# `report rpo --selector` omitted a deleted group's breaches

- **Found by** a model tester of the unreleased fixes, with `rpo_selector_omits_deleted_group`.
- **Symptom.** A group had a breach and was deleted. The report of its label for that period had no breach, and exited with 0. By name, the group is not found.
- **Cause.** Only `--all` included deleted groups, in the command and in the route.
- **Fix.** The route includes deleted groups in any selection, with their last labels, and the command matches those (`RpoSelection`). A group whose labels are forgotten, because its name was deleted again, matches any selector.
- **Cost.** A report by selector reads the records of all groups.
- **Tests.** `ReportRoutesTest.listsADeletedGroupThatIsSelectedByName`, `ChangedRpoReportTest.listsEachSelectedDeletedGroupInARowOfItsOwn`.
