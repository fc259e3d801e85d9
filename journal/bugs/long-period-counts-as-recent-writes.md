# Under a weekly schedule, a week's writes counted as a day's

- **Found by** a model's reading of [an earlier fix](overwrite-stops-other-groups.md), and reproduced in the simulator.
- **Symptom.** A quiet group got `ENOSPC` with a quarter of a reserve available.
- **Cause.** `PointSpace` measured the last 24 hours from the newest point before them, however old that was.
- **Fix.** The change between the two points around that time counts in proportion.
- **Cost.** Under such a schedule, a small overwrite is stopped later, but still at 1/16 of a reserve.
- **Test.** `PointThinningTest.countsOnlyADayOfWritesUnderALongPeriod`.
