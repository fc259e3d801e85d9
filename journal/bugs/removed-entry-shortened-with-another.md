# An apply that removed the daily entry and lowered another shortened the daily points

- **Found by** a model's reading of the unreleased retention rules, and reproduced in the simulator.
- **Symptom.** From `10s/1m, 1d/30d` to `10s/30s`, the daily points expired after 24 hours, although removing an entry shortens nothing.
- **Cause.** `ScheduleChange` took the longest new entry for the successor of the longest old one, even if it continued another entry with the same `every`.
- **Fix.** An entry does not reduce a retention that is longer than its own earlier `keep`.
- **Cost.** None. If one apply removes an entry and changes both `every` and `keep` of the longest remaining one, that still counts as a reduction, which `--dry-run` lists.
- **Test.** `PointRetentionTest.keepsADailyPointWhenOneApplyRemovesItsEntryAndShortensAnother`.
