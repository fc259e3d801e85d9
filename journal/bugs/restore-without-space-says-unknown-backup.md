# A restore whose copy did not fit was refused as `unknown_backup`

- **Found by** a model tester of 0.4.0, by reading. A model developer reproduced it with the test.
- **Cause.** The copy's failure has no reason, and the restore used `unknown_backup` for any such result.
- **Fix.** A lack of space gives `insufficient_space`. The copy's own result is unchanged, because a failure with a reason counts as having acted.
- **Cost.** None.
- **Test.** `CopyDryRunTest.restoreWhoseCopyDoesNotFitIsRefusedForSpace`.
