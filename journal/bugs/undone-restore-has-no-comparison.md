# The former survivor's work could not be listed after an undo

Found by a model tester of 0.4.0, with `undone_restore_has_no_comparison`. The runbook's step 3 failed with "has no fork".

**Cause.** Only a backup's own fork was used.

**Fix.** `BackupInspector.getFork` follows `replaced_by` to a split's backup, whose fork both sides share. A selection also dropped such backups silently, although `backup delete` selects them. It now drops only recovery points, and names them.

**Test.** `UndoneRestoreComparisonTest`.

**Cost.** The restored backup must still exist. A selection that includes a backup without a fork exits with 1, unless it has `--cause stand_down`.
