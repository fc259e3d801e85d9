# A repeated `drill stop` erased a later drill

- **Found by** a model tester (`repeated_drill_stop_erases_later_drill`).
- **Symptom.** The first attempt ran while the active region was down. After a failover, a new drill started there, and the repeat deleted it.
- **Cause.** `MovedRequestCheck` exempted the command, because each region has its own drills.
- **Fix.** The repeat is refused if the other region's job has stopped a drill of that name, or if the audit trail shows that a selected drill has started since.
- **Failed attempt.** The first fix compared only names, so a repeat with `--all` still deleted another group's later drill. A second model tester found that.
- **Cost.** If both regions had a drill of the group and one missed the first attempt, stopping that one takes a new request ID. The comparison of times uses both regions' wall clocks.
- **Test.** `MovedRequestTest.drillStopDiscardsNoLaterDrillInTheOtherRegion` and `drillStopDiscardsNoDrillThatHasStartedSince` failed before the fixes.
