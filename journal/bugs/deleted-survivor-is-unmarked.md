# Three outputs did not mark a deleted side of a split

- **Found by** a model that reviewed the warning for a deleted survivor. `resync --yes --json` printed no warning, and `group show` and a plan's file called the side only `active`.
- **Cause.** That form of `resync` skips the preview, which prints the warning. The other two did not read `deleted`.
- **Fix.** `resync` runs the preview if the survivor lists a deleted group. `group show` adds `deleted` to the state, and a plan has the column `deleted_in`.
- **Test.** `PlanCommandsTest.namesGroupsWhoseSurvivorIsDeletedInPlanAndBeforeApplying`.
