# An import created its purged group again, empty, and reported success

- **Found by** a model tester, with `import_recreates_deleted_group_empty`.
- **Symptom.** `group delete --purge` fell between the last write and the apply of the final spec. The import exited with 0, and the disk was all zeroes.
- **Cause.** That apply was unconditional, and had `active_region`.
- **Fix.** It carries `expected_epochs`, so a deletion, a new group of that name, a stand-down or a restore refuses it. It also omits `active_region`, which protects against the purge on nodes of 0.4.0.
- **Rejected.** Checking the label in the command just before the apply. A paused command or request reopens the window.
- **Tests.** `BackupImportTest.failsWhenGroupIsPurgedBeforeFinalApply` (expected to fail before), `failsWhenDisksAreReplacedBeforeFinalApply` (seen to fail without the field), and `GroupRoutesTest.appliesOnlyAtTheExpectedEpoch`.
- **Cost.** An operator's takeover in the importing region itself also raises the epoch, so that import must be repeated.
