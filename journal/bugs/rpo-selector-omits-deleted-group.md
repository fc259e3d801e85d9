# `report rpo --selector` omits a deleted group's breaches (open)

- **Found by** a model tester of the unreleased fixes, with `rpo_selector_omits_deleted_group`.
- **Symptom.** A group had a breach and was deleted. The report of its label for that period had no breach, and exited with 0. By name, the group is not found.
- **Cause.** Only `--all` includes deleted groups, in the command and in the route.
- **Fix to try.** Select as for backups, by the labels that the group last had. Nothing has been attempted.
- **Test.** `ReportRoutesTest.listsADeletedGroupThatIsSelectedByName`, expected to fail.
