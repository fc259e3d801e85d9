# An interrupted deletion removes one of two copies (open)

Found by a model tester of 0.4.0, with `deletion_removes_one_copy`. No fix has been attempted.

**Cause,** according to the tester. Each region gets its own job from the client, and a vote does not commit the voter to delete.

**Test.** `BackupJobCompletenessTest`, expected to fail.
