# Deleted backups came back

Found by independent, model-run tests of backups and of the operator's tools.

| Trigger | Cause | Fix |
|---|---|---|
| A second copy is deleted before its sender hears that it is complete | The receiver kept no record, and accepted the repeated offer | The logged arrival outlives the backup until the sender's queue is empty. Only a new `backup copy` overrides it |
| A backup is deleted during its second copy, in a new split. The branch became a `peer_branch` backup | The CLI inferred a running copy from the regions' roles | The sender refuses with `copy_in_progress`, and the CLI waits for that |

**Cost.** Cancelling a requested copy by deletion now needs `--region`.

**Tests.** `BackupCopiesTest.copiesDeletedSecondCopyAgainOnlyOnRequest` and `refusesDeletionOfAllCopiesWhileSecondCopyRunsInNewSplit`. `BackupUseIT` no longer avoids the
case, and the history checker reports any second copy that is stored after its deletion.
