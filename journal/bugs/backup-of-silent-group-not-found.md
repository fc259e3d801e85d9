# Backup commands said "not found" for a backup of a silent group

- **Found by** a model tester, once, with `backup delete` while the group had no primary in south.
- **Symptom.** "backup ID not found in region north or south", with exit code 1, after a warning about the primary. `hold`, `unhold`, `copy`, `list` and the bulk readers did the same.
- **Cause.** The message allowed for a silent region, but not for a silent group in a region that answered.
- **Fix.** `MissingBackups` denies only the IDs of groups that answered, and an empty match only if all did. Otherwise the command says that it is unknown, and exits with 4.
- **Cost.** Such a command exits with 4 instead of 1.
  The lookup of one ID, as in `backup show`, already counted a silent group as a silent region.
- **Tests.** `BackupChangeCommandsTest.doesNotDenyBackupOfSilentGroup` and `deniesBackupOfGroupThatAnswersBesideSilentGroup`.
