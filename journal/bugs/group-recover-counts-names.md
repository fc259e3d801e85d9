# `group recover` counted stale or empty copies, and said "loses nothing"

- **Found by** independent, model-run tests of suspected faults of the core, and of maintenance and upgrade.
- **Symptom.** A second recovery continued from a stale copy with exit code 0. One that counted an emptied node left the group stalled.
- **Cause.** The plan counted the names in the in-sync set, and an accepted loss marked every participant complete.
- **Fix.** The command asks the nodes for their logs, and counts by the comparison's own rule. An accepted loss records the end of the
  chosen log, which the comparison then requires, and marks nothing complete.
  `status` asks in the same way, and names the running members whose disks were emptied.
- **Cost.** The command is refused while a node that it needs does not answer and is not in `--lost`.
- **Tests.** `RecoveryTest.secondRecoveryDoesNotCountOutdatedCopies`, `refusesToCountEmptiedMemberAsCopy` and `RecoveryScenario`; planted
  bugs `recovery-counts-names` and `outdated-copy-counts-after-accepted-loss`.
