# A limited token's apply created a `start_after` cycle

- **Found by** a model tester of 0.4.0, with `team_apply_accepts_dependency_cycle`.
- **Symptom.** Another team's servers stayed down after the next failover.
- **Cause.** The check followed only the token's groups.
- **Fix.** It follows all, and its refusal names none of another team. The first attempt failed, because `GroupCalls` forbids such a read and named the group.
- **Cost.** The apply needs those groups' primaries.
- **Test.** `LimitedTokenTest.refusesCycleThroughAnotherTeamsGroup`.
