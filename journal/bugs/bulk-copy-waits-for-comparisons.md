# A bulk copy of one group's backups took minutes

- **Found by** a model-run test, in which a copy of 191 backups paused for 2 minutes. With 191 groups, the copy took 2 s. With 191 new backups of one group, it
  advanced by one every 2 s. The pause itself did not repeat.
- **Cause.** A copy without the fork waits for its backup's `differing_bytes`. A group compares its backups one at a time, and waited 2 s before each.
- **Fix.** It waits only before the first.
- **Test.** `BackupLifecycleTest.comparesWaitingBackupsWithoutDelayBetweenThem`.
