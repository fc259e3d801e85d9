# A node halted when a backup was deleted and copied back during its comparison

Found by an independent, model-run test of suspected faults of the operator's tools. The primary exited with `layerId=2 is not among [16, 22]`.

**Cause.** Each step of the scan checked only that the ID existed, and read the layers of the deleted backup.

**Fix.** Each step compares both layer IDs, in the committed and the proposed state. The second keeps the old scan's result from being logged for the new copy. It has no cost.

**Test.** `BackupLifecycleTest.comparesBackupThatIsCopiedBackDuringItsComparison`.
