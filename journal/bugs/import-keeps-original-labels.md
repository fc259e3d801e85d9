# Selectors match an import as well as its original (open)

Found by a model tester of 0.4.0, with `import_keeps_original_labels`. No fix has been attempted.

**Cause,** according to the tester. An import keeps the labels that a restore as a group removes.

**Test.** `BackupImportTest`, expected to fail.
