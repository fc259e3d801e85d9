# A short restore made `backup delete` erase one of two copies (L23)

- **Found by** an independent, model-run test: 7 of 78 random races. North refused with `backup_in_use`, and south deleted its copy.
- **Cause.** The regions decide at different moments. A restore that began and ended between them was seen by only one.
- **Fix.** A region refuses a restore or a copy while its own deletion of all copies waits for the peer. For a job that starts later still, a region that has
  refused for a hold or a restore reports that job's ID for 30 s, and the peer refuses the same job. Reporting the backup alone would have refused one half of the next deletion.
- **Limit.** The report is not logged, so a change of primary between the two jobs can still leave one copy, like any failure there.
- **Tests.** `BackupCopiesTest.refusesRestoreWhileOwnDeletionOfAllCopiesWaitsForPeer` and `refusesDeletionThatPeerHasRefusedAlthoughItsCauseHasEnded`.
