# An unhold matches an old backup by a later group's labels (open)

Found by a model tester of 0.4.0, with `selector_matches_estimated_labels`. No fix has been attempted.

**Cause,** according to the tester. Only a deletion refuses to rely on estimated labels.

**Test.** `BackupSelectorTest`, expected to fail.
