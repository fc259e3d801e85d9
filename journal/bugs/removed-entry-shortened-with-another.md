# An apply that removed the daily entry and lowered another shortened the daily points

- **Found by** a model's reading of the unreleased retention rules, and reproduced in the simulator. A model tester then showed it on real processes, with `removed_entry_shortened_with_other_change`.
- **Symptom.** From `10s/1m, 1d/30d` to `10s/30s`, the daily points expired after 24 hours, although removing an entry shortens nothing.
- **Cause.** `ScheduleChange` took the longest new entry for the successor of the longest old one, even if it continued another entry with the same `every`.
- **Fix.** An entry does not reduce a retention that is longer than its own earlier `keep`. An entry with a new `every` reduces none if the apply leaves fewer entries, which the first fix missed.
- **Cost.** To shorten an entry and change its `every` while removing another takes two applies.
- **Test.** `PointRetentionTest.keepsADailyPointWhenOneApplyRemovesItsEntryAndChangesAnother`.
