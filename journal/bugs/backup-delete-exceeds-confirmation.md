# `backup delete --selector` erased backups that its prompt did not count

Found by an independent, model-run test of suspected faults of the operator's tools. Three groups had no quorum while the prompt was built, and answered at the submission. "Delete 9 backups?" deleted 12.

**Cause.** The command compared two dry runs, and then submitted the selector, which the service resolved a third time.

**Fix.** The request carries `backups.confirmed_ids`. The job acts on those, and any other match gets a failed row. The IDs are not part of the
job's identity, so a retry joins it. Submitting only the IDs was rejected: a retry would conflict, and would not show what was left out.

**Cost.** One more listing per deletion.

**Tests.** `BackupRoutesTest.actsOnlyOnConfirmedBackups`, `BackupChangeCommandsTest.deletesOnlyBackupsWhoseCopiesAllAnswered`.
