# A repeated unhold ended later holds

- **Found by** a model tester of the unreleased fixes, with `repeated_unhold_ends_later_hold`.
- **Symptom.** One region was down at the first attempt. The repeat unheld a backup that had been held again, and a later one, in both regions.
- **Cause.** The region without the job selected anew, and its change reaches both copies.
- **Fix.** If only one region has the job, the command is refused when the other would act on a backup that was made after the submission, unhold one that is held, or hold one that the job had held and that is unheld now (`MovedRequestCheck.checkBackupJob`). That covers deletions and locks too.
- **Rejected.** Refusing every such repeat would break the hold that exit code 4 asks to repeat.
- **Cost.** A repeated unhold of a backup that only the other region stores needs a new request ID, because nothing dates its hold. Two more API calls for a command with `--request-id`. A program that calls the API itself has no such check.
- **Test.** `BackupChangeCommandsTest.repeatInRegionWithoutTheJobActsOnNothingLater`.
