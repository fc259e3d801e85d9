# One team's small groups can use up the state that others need (open)

- **Found by** a model tester's reading, and reproduced in the simulator with a budget of 30,000 bytes.
- **Symptom.** Another group's point is refused with `limit_exceeded`. So is its stand-down, once it has 8 backups. Nothing is lost, and no takeover is refused.
- **Cause.** A group's guaranteed share is half the budget divided by the number of groups, so each new group reduces it. Small specs may grow into the reserve.
  Each group may have 8 backups whatever the usage, and those can take the shard past the 1.5 budgets that stand-downs may use.
- **Options, by calculation.** None was built.
  - Max-min shares, in which a small group counts only with its size. Small groups that total half the budget defeat them, and groups that grow one after another could reach several budgets, so the heap would have no bound.
  - More guaranteed points or backups for each group. Every small group gets them too, with the same loss of the bound.
  - A quota for each team. That would work, but a group has no owner, and tokens' patterns overlap. It is a feature.
- **A related gap.** The dry run of a restore under a new name is `done` on a full shard. The name has no placement, so no shard can be asked, and a dry run must not create one.
  Its shard follows from a group ID, and its replicas from a plan, which are both chosen only at the placement. Taking the source's shard as an estimate was rejected by reading:
  it would refuse the dry run of a restore that fits elsewhere.
- **Test.** `SharedStateBudgetTest`, whose three cases are expected to fail.
