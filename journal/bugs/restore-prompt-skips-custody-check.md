# A takeover during a restore's prompt escaped its check (W2, incomplete fix)

- **Found by** an independent, model-run test of that fix: the superseded side was restored, and rose above the other's epoch.
- **Cause.** `backup restore --in-place` checked custody only before its prompt.
- **Fix.** It checks again after the answer, and requires the same region.
- **Limit.** A takeover in the other region after that second check, as during the copy of the backup, is not noticed.
- **Test.** `BackupChangeCommandsTest.restoresNothingThatIsTakenOverAfterItsFirstCheck`.
