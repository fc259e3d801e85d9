# An interrupted import could not be repeated after a takeover

- **Found by** a model tester of the unreleased fixes, with `import_retry_is_refused`. It was a regression from [request records](../request-records.md).
- **Symptom.** The repetition got `request_id_conflict`, and a new ID got `group_exists`.
- **Cause.** It applied the incomplete spec again, which the region refuses after any later change of the group.
- **Fix.** It skips that apply if the group is active with this import's label.
- **Test.** `BackupImportTest.repetitionDoesNotRepeatTheCreation`.
- **Cost.** None.
