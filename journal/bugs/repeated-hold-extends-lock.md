# A repeated `backup hold --until 30d` extended its lock, and locked other backups

- **Found by** a model tester of the unreleased fixes, with `repeated_hold_extends_lock` and `repeated_unhold_is_refused_needlessly`.
- **Trigger.** One region is down at the first attempt, and the command is repeated with its request ID.
- **Cause.** That region's new job counted the duration from its own submission, and selected by the present labels.
- **Fix.** `MovedRequestCheck.checkBackupJob` refuses a repeat with a duration that would lock a backup again. It also refuses any repeat that would act on a backup which the first region had made and did not select. A locked copy no longer refuses a repeated unhold, because its primary does.
- **Rejected.** Sending the first attempt's end as a time gives the two jobs different parameters, so the next repeat would conflict.
- **Cost.** After such a refusal, a backup that only the other region stores needs a new request ID. A label's change is not noticed for a backup that the other region has made.
- **An unhold that has not crossed the link.** The held copy looks like one that was held again. The repeat now waits up to 10 s for the change, if only the returned region's copies of unheld backups are in its way (`repeatsAnUnholdOnlyAfterItHasCrossedTheLink`). A rightful refusal then comes that much later.
- **Open during a cut.** The audit trail dates a hold, but lags and can lose events. Comparing the copies' `HoldRecord` versions was considered too: a later `hold --region` changes no version, so the repeat would end it. A new request ID works, and so does the link's return (`BackupChangeCommandsTest.repeatsAnUnholdThatHasNotCrossedTheLink`, expected to fail).
- **Test.** `BackupChangeCommandsTest.repeatInRegionWithoutTheJobExtendsNoLockAndSelectsNothingNew`.
