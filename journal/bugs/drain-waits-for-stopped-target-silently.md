# A drain waited for a target in maintenance without saying so

- **Found by** a model tester that read the code, and reproduced with ZooKeeper in a unit test.
- **Symptom.** `node drain` and `status` gave no cause for as long as the target's maintenance lasted.
- **Cause.** `blocked_drains` covered only a lack of space.
- **Fix.** It also names each node that is down and must catch up before the drain can end, and the next step.
- **Cost.** None is known.
- **Rejected.** Choosing another target, which discards the partial copy although a maintenance promises the node's return.
- **Test.** `MaintenanceTest.namesDrainWhoseChosenTargetHasStoppedForMaintenance`.
