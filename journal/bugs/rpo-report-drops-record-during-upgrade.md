# During an upgrade, `report rpo` dropped the record of a group whose name had been used before

- **Found by** a model tester of the unreleased fixes, with `rpo_report_drops_recreated_group_during_upgrade`. A regression of [rpo-report-inherits-deleted-group](rpo-report-inherits-deleted-group.md).
- **Symptom.** With the active region on 0.4.0 and the standby upgraded, the group's breaches were missing, with exit code 0.
- **Cause.** A record from 0.4.0 has no incarnation and no labels. It counted as the name's first group, and matched no selection. For the same reason, `--all` omitted that region's deleted groups.
- **Fix.** A record without any incarnation counts for the name's latest group, as in 0.4.0. Unknown labels match a selection without a selector.
- **Cost.** During an upgrade, a reused name's record includes the deleted group's time, as in 0.4.0.
- **Test.** `ChangedRpoReportTest.keepsTheRecordOfARegionThatIsNotUpgraded`.
