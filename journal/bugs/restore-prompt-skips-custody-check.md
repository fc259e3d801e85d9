# A takeover during a restore's prompt escaped its check (W2, incomplete fix)

- **Found by** an independent, model-run test of that fix: the superseded side was restored, and rose above the other's epoch.
- **Cause.** `backup restore --in-place` checked custody only before its prompt.
- **Fix.** It checks again after the answer and after the backup's copy, and requires the same region and epoch, which the job carries too. The region
  refuses the restore if it learns of a takeover before it logs it. A first version checked once more, and compared only the region.
  A second one skipped the checks for a repeated request ID, which another such test found; a retry now has them too.
- **Limit.** These checks miss a takeover during a cut, while the servers stop: see [restore-passes-takeover-during-cut.md](restore-passes-takeover-during-cut.md).
- **Tests.** `BackupChangeCommandsTest.restoresNothing*`, `checksOtherRegionAgainBeforeRetry` and `reportsTakeoverThatOverlapsItsJob`, `BackupRetentionTest.refusesRestoreThatPeerTakesOverWhileServersStop`.
