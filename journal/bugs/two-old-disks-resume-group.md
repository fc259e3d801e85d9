# Two old disks and a late third lost writes silently

- **Found by** an independent, model-run test of maintenance and upgrade.
- **Symptom.** The group resumed from the two old disks after 40 s, and overwrote the intact third. Separately, after SIGTERM to all nodes
  in turn, one missing machine needed `--accept-data-loss`.
- **Cause.** No timeout tells two old disks from two current ones. A stopping node leaves the in-sync set, so stopping all in turn leaves
  two members.
- **Fix.** The timeout is gone. If `group recover` passes over the intact disk, its copy is [kept](only-current-copy-deleted.md). The docs
  say how to stop a region with three copies in sync. A failed member now stays in the set unless the others have answered recently: two
  that failed together were suspected in different ticks, and the first was removed. The ensemble keeps its rule of four in five. It can
  lose a change only if two disks are old, a third is absent and the other two had missed that change, and a copy that such a placement
  passes over is kept.
- **Cost.** A region that restarts without one machine needs `group recover --lost` for the groups on it. `status` prints the command.
- **Tests.** `RestartTest.highestLogWinsOverTwoRolledBackDisks`, `followersThatFailTogetherBothStayInSync`, `RecoveryScenario` and
  `LostMachineIT`; planted bug `two-copies-resume-after-timeout`.
