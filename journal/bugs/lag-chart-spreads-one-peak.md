# The lag chart showed one cut in three minutes

Found by a model tester of 0.4.0, in the console. After a cut of 45 s within one minute, the previous minute changed from 7 s to 44 s.

**Cause.** A logged segment had only its highest age, which went to the buckets of both its ends.

**Fix.** A segment lists the highest age of each minute of the clock. Between two samples the age rises steadily, which also fills the minutes of an outage.

**Rejected.** Ending each segment at the full minute would make all groups log at once.

**Test.** `ReportedTimesTest.cutWithinOneMinuteRaisesOnlyThatMinutesLag`, and `RpoHistoryTest`. They were not run without the fix.

**Cost.** A stored field at feature level 2, with about two entries a segment. Earlier segments replay as before.
