# A repeated export accepts a damaged file (open)

Found by a model tester of 0.4.0, with `known_repeated_export_keeps_damaged_file`. No fix has been attempted.

**Cause,** according to the tester. An existing file is checked only by its size.

**Test.** `BackupImportTest`, expected to fail.
