# One team's small groups can use up the state that others need (open)

- **Found by** a model tester's reading, and reproduced in the simulator with a budget of 30,000 bytes.
- **Symptom.** Another group's point is refused with `limit_exceeded`. So is its stand-down, once it has 8 backups. Nothing is lost, and no takeover is refused.
- **Cause.** A group's guaranteed share is half the budget divided by the number of groups, so each new group reduces it. Small specs may grow into the reserve.
  Each group may have 8 backups whatever the usage, and those can take the shard past the 1.5 budgets that stand-downs may use.
- **Options, by calculation.** None was built.
  - Max-min shares, in which a small group counts only with its size. Small groups that total half the budget defeat them, and groups that grow one after another could reach several budgets, so the heap would have no bound.
  - More guaranteed points or backups for each group. Every small group gets them too, with the same loss of the bound.
  - A quota for each team. That would work, but a group has no owner, and tokens' patterns overlap. It is a feature.
- **A related gap** was in [the dry run of a new group](new-group-dry-run-ignores-state-budget.md).
- **Test.** `SharedStateBudgetTest`, whose two cases with small groups are expected to fail.
