# A bulk hold stops at 256 backups of a group (open)

Found by a model tester of 0.4.0, with `bulk_hold_fails_after_256_backups`. No fix has been attempted.

**Cause,** according to the tester. The job's earlier rows fill the request table, so its later rows look expired.

**Test.** `BackupJobCompletenessTest`, expected to fail.
