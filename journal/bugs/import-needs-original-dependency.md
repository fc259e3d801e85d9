# An import is refused without its `start_after` group (open)

Found by a model tester of 0.4.0, with `import_needs_original_dependency`. No fix has been attempted.

**Cause,** according to the tester. The imported spec keeps its dependencies, and is validated like a group file.

**Test.** `BackupImportTest`, expected to fail.
