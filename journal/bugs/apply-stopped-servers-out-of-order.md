# An apply stopped a database before its application had flushed

Found by a model tester of 0.4.0 (`apply_ignores_stop_order`). The application's last order never reached the database's disk.

**Trigger.** `db` has `boot_order` 1. `app` has 2, and at SIGTERM takes 2 s to hand an order to `db`. One apply changes the `hosts` of both.

**Cause.** Only a plan to stop had stages for stops. A plan to run told every host at once to stop what it no longer listed.

**Fix.** A plan that stops several instances begins with a stage in which hosts only observe. The primary logs the stops one boot order at a time, and hosts obey logged stops under any action.
Hosts report each instance's boot order, because neither the spec nor a new primary knows that of a removed server. This covers moves, renames, removals and lost disks or drivers.

**Tests.** `ShardSupervisorTest.stopsMovedOrRemovedServersInDescendingBootOrderUnderNewPrimary` and `movesServersDespiteAnUnkillableOneAndASilentHostAndListsThemMeanwhile`.

**Cost.** The stops' times add up, and the group restarts no crashed server meanwhile. A removed server whose host restarts in that stage, or runs 0.4.0, stops first.
