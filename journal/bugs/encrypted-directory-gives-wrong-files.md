# The changed files of an encrypted directory are wrong (open)

Found by a model tester of 0.4.0, with `encrypted_directory_gives_wrong_files`. No fix has been attempted.

**Cause,** according to the tester. `debugfs` prints a placeholder for each name, and equal placeholders are taken for one file.

**Test.** `ChangedFileListTest`, expected to fail.
