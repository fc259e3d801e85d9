# The RPO report showed the present RPO for an earlier period

Found by a model tester of 0.4.0, with `rpo_report_shows_other_rpo`. A period with an age of 15 s under an RPO of 60 s was later shown as 100% within 5 s.

**Cause.** A recorded period had no RPO, and a segment could span a change of it.

**Fix.** A change of the RPO ends the segment, and each period stores its RPO. The report gives the longest RPO of its window, for which its percentage is true, and the shortest. Each breach has the RPO that it exceeded.

**Test.** `ChangedRpoReportTest`, and `ReportedTimesTest.changeOfRpoBeginsAnotherPeriod`. Only an earlier version of the former was seen to fail without the fix.

**Cost.** A stored field at feature level 2. A window that includes time from before that level has no RPO, because none was recorded. Each change of the RPO uses one of a group's 200 periods.
