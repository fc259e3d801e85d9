# After a region's power loss, a dependant started before its dependency

Found by a model tester of 0.4.0 (`power_loss_ignores_start_after`). With all nodes and servers killed, `web` started 12 s before `db` was ready.

**Cause.** Only the first start of an activation waited for `start_after`.

**Fix.** A new primary of a group with dependencies first only observes. If a host reports a running, paused, failed or crashed server, it goes on at once. Otherwise it waits as for a first start,
with the same status and the same `server start --force`. The wait is not logged: clearing the timeline's start time was simpler, but would have falsified the recovery's report.

**Tests.** `OrderedRecoveryTest.startsInOrderAfterAPowerLoss`, `namesTheDependencyThatBlocksARestartAndStartsOnRequest` and `restartsACrashedServerUnderANewPrimaryDespiteAFailedDependency`.

**Cost.** A failed dependency now blocks such a restart, unless that activation has been forced.
