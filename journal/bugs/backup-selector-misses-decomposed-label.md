# A decomposed accent in a selector finds no backup

Found by a model tester of 0.4.0, with `backup_selector_misses_decomposed_label`.

**Symptom.** A selector with a combining accent matched the group and none of its backups.

**Cause.** The backups' selection compared the raw values.

**Fix.** Both selections use `Labels.containsLabels`.

**Test.** `BackupSelectorTest.matchesLabelWithDecomposedAccent`.

**Cost.** None.
