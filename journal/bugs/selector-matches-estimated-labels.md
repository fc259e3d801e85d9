# An unhold matches an old backup by a later group's labels

Found by a model tester of 0.4.0, with `selector_matches_estimated_labels`.

**Symptom.** `backup unhold --selector env=test` unheld a production backup of 0.2.0, whose group's name had been reused.

**Cause.** Only a deletion distrusted estimated labels.

**Fix.** An unhold and a hold with an end do too. A hold or a copy also names a backup that only its labels at the seal match, which it used to miss silently.

**Test.** `BackupSelectorTest`. The helper of three tests in `BackupRoutesTest` counted every row as selected, and now counts the queued ones.

**Cost.** Backups from before 0.3.0 are unheld and locked by ID or by `--created-by`.
