# A bulk job fails after 256 backups of one group

Found by a model tester of 0.4.0, with `bulk_hold_fails_after_256_backups`. It needed no fault, and a new request ID held the same 256 again.

**Cause.** Every row carried the request table's count from the submission, so the job's own rows made the later ones look expired.

**Fix.** Each dispatch logs the table's present count, and at most 32 rows of a group are in flight. No earlier attempt of a row can act at that point, so nothing older needs to be remembered.
A queued or retryable request of another job therefore survives the turnover too. The first version then ran into the limit of 256 changes that the audit trail has not stored, so
a bulk row now waits up to 5 s while half of that is used.

**Test.** `BackupJobCompletenessTest.holdsMoreBackupsThanRequestTableHasEntries` and `retriesRequestThatPrecedesBulkJob`.

**Cost.** A stored field, so the bug remains below feature level 2. Holds run at the audit trail's pace. A backup whose copy is still queued in the job can expire meanwhile.
