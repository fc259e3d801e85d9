# One team's specs stopped another's recovery points

- **Found by** a model tester of 0.4.0, with `team_specs_stop_other_recovery_points`.
- **Symptom.** After 130 groups with large parameters, `payroll` got `limit_exceeded`.
- **Cause.** Specs could take a shard's whole budget, while points were refused from 3/4 of it.
- **Fix.** New groups and specs above 4 KiB stop at 5/8. From 3/4, a group within an equal share of half the budget still takes points. Stand-downs may go to 3/2. A shard knows no teams, so the shares are by group.
- **Cost.** A heap admits 3/8 fewer bytes of new groups, and the state can reach 3/2 of the budget.
- **Test.** `StateLimitsTest.leavesRoomForPointsAndSmallChangesWhenOtherGroupsFillShard`, `takesPointsWithinItsShareOfFullShard`.
