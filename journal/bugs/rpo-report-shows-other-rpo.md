# Past compliance is shown beside the present RPO (open)

Found by a model tester of 0.4.0, with `rpo_report_shows_other_rpo`. No fix has been attempted.

**Cause,** according to the tester. The history does not store the RPO of its periods.

**Test.** `ChangedRpoReportTest`, expected to fail.
