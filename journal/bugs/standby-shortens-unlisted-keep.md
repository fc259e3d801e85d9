# The standby shortened points although no dry run listed it

- **Found by** a model tester's random applies against the unreleased retention rules, in 2 of 334, and reproduced in the simulator.
- **Symptom.** During a cut, one apply lowered the daily `keep` and added a weekly entry with the old value, which shortens nothing. The next removed the weekly entry. Only the standby shortened the points.
  Separately, a shorter schedule that was added after the old one's removal shortened the old points in both regions. Its dry run listed that.
- **Cause.** One delta carried both applies, which looked like one that only lowers `keep`. A new schedule was compared with the removed one.
- **Fix.** An entry whose lower `keep` leaves the existing points alone gets a new [origin](readded-entry-shortens-standby-points.md), so the standby does not pair it with its predecessor. A schedule is compared only with that of the previous spec.
- **Cost.** If a delta carries such an apply and a later shortening of that entry, the standby keeps the longer retention. To shorten a removed schedule's points, add it again and then lower its `keep`.
- **Tests.** `PointRetentionTest`: `keepsADailyPointOnAStandbyThatSkipsAnEntryWithItsKeep` and `keepsThePointsOfARemovedScheduleWhenAShorterOneIsAdded`.
