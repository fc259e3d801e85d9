# NTFS names that start with `$` are not listed (open)

Found by a model tester of 0.4.0, with `ntfs_dollar_names_are_omitted`. No fix has been attempted.

**Cause,** according to the tester. The option that hides system files from `fiwalk` applies to every directory.

**Test.** `ChangedFileListTest`, expected to fail.
