# A restore in place removed a disk that it did not name

- **Found by** a model tester (`restore_hides_removed_incomplete_disk`).
- **Symptom.** A reseed's backup lacked a `from:` disk that was being copied. Its restore named no change, and a confirmation on a terminal was refused with `invalid_spec_change`.
- **Cause.** The primary compared with the backup's layout, which keeps the incomplete disk, and the command with its label, which omits it.
- **Fix.** Both use the label.
- **Cost.** None.
- **Test.** `DiskLifecycleTest.restoreNamesTheRemovalOfADiskThatItsBackupHasIncomplete` failed before the fix.
