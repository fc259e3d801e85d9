# A bulk deletion leaves backups with one copy (open)

Found by a model tester of 0.4.0, with `bulk_delete_splits_copies`. No fix has been attempted.

**Cause,** according to the tester. Each row requests the peer's vote at the same time, and `QueryResponder` keeps only 16 questions.

**Test.** `BackupJobCompletenessTest`, expected to fail.
