# Adding `quiesce` deleted an entry's history

A model tester of 0.4.0 found it, with the script `added_quiesce_expires_history`. The daily points' retention fell from 30 days to one. A changed `every` did the same.

**Cause.** Old points were matched against the present entries.

**Fix.** Each point stores its `keep` (`PointRetention`), and only `ScheduleChange` lowers it.

**Cost.** About 40 bytes for each point.

**Tests.** `PointRetentionTest.keepsADailyPointWhenNoKeepIsShortened`, `PointRetentionModelTest`.
