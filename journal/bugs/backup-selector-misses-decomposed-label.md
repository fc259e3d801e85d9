# A decomposed accent in a selector finds no backup (open)

Found by a model tester of 0.4.0, with `backup_selector_misses_decomposed_label`. No fix has been attempted.

**Cause,** according to the tester. `BackupSelection.matchesBackup` does not normalize labels as the selection of groups does.

**Test.** `BackupSelectorTest`, expected to fail.
