# The mirror stopped after the standby had adopted a point for an undone restore

- **Found by** the simulator, in seed 41 of `keepsPromisesThroughRestoresDrillsAndDeletions`, once an unrelated change had shifted its schedule.
- **Symptom.** The group stayed `catching_up` with an idle link, and held its writes at the RPO.
- **Cause.** `DeltaSender` takes no snapshot while the one that it prepared is unsent, and only a transfer cleared that mark. An adoption needs no transfer. A restore of a point logs its own snapshot, so only another backup with a point's content showed it.
- **Fix.** The mark also ends when the standby has the newest snapshot.
- **Test.** `RestoreTest.mirrorsTheWritesAfterAnUndoneRestoreThatTheStandbyHasAdopted`.

The same shift made seed 15 of `keepsScheduledPointsUnderFaults` fail in its final resync. There the simulator was wrong: with the link up, its operator did not record the peer's epoch as the API does,
so a stepped clock refused every attempt. `Deployment.standDown` now records it. The random operators still submit without one.
