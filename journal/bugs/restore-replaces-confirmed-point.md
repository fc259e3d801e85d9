# A restore uses an older point than the prompt showed (open)

Found by a model tester of 0.4.0, with `restore_replaces_confirmed_point`. No fix has been attempted.

**Cause,** according to the tester. The confirmation does not include the point, so the job selects again.

**Test.** `RestoreConsistencyTest`, expected to fail.
