# Selectors matched an import as well as its original

- **Found by** a model tester of 0.4.0, with `import_keeps_original_labels`.
- **Cause.** An import kept the labels that a restore as a group removes.
- **Fix.** It keeps them only under the original name.
- **Tests.** `BackupImportTest.omitsLabelsUnderAnotherName` (expected to fail before) and `keepsLabelsUnderTheOriginalName`.
- **Cost.** A script that selects a renamed import by its labels must apply them first.
