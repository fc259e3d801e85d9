# A copy that preceded its group kept estimated labels for good (L8)

- **Found by** an independent, model-run test, as a lead from reading the code. Reproduced in the simulator.
- **Symptom.** A name was deleted and used again, and a backup of the new group was copied before the standby had that group. The standby took
  the group for a deleted one. Selectors there matched the labels at the seal whatever the group's became, and `delete --selector` left the backup.
- **Cause.** The estimate stayed when the group arrived, like the record of a deletion that a stand-down has abandoned.
- **Fix.** An estimate that rests on no deletion is dropped once the region holds the backup's group.
- **Test.** `BackupLifecycleTest.dropsEstimatedLabelsOfCopyOnceItsGroupReachesStandby`.
