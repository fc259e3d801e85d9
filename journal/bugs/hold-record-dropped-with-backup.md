# A hold or unhold never reached the peer if the local copy was removed first

- **Found by** a tester (a model).
- **Showed** when north accepted the `unhold` of an overdue backup while south was down. North's copy expired, and south's stayed held. In the simulator, a hold of all copies was lost in the same way, after `unhold --region` and `delete --region` during a cut.
- **Cause.** `BackupTable.removeBackup` dropped the unconfirmed `HoldRecord` with the backup's label.
- **Fix.** The record moves to `removedHoldRecords`, and is sent with the others until the peer confirms it. Records merge in any order, so a late one ends no hold that its region had not seen.
- **Rejected.** Keeping the backup until the confirmation: a cut would then block the release of space.
- **Cost.** One record in the group's state for each such backup, until the peer answers. The field needs feature level 2, so the bug remains until all nodes are upgraded.
- **Tests.** `BackupHoldsTest`: `sendsAnUnholdAfterTheLocalCopyIsDeleted`, `sendsAHoldAfterTheLocalCopyIsDeleted`.
