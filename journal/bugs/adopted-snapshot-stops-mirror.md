# The mirror stopped after the standby had adopted a point for an undone restore

- **Found by** the simulator, in seed 41 of `keepsPromisesThroughRestoresDrillsAndDeletions`, once an unrelated change had shifted its schedule.
- **Symptom.** The group stayed `catching_up` with an idle link, and held its writes at the RPO.
- **Cause.** `DeltaSender` takes no snapshot while the one that it prepared is unsent, and only a transfer cleared that mark. An adoption needs no transfer. A restore of a point logs its own snapshot, so only another backup with a point's content showed it.
- **Fix.** The mark also ends when the standby has the newest snapshot.
- **Cost.** None is known.
- **Test.** `RestoreTest.mirrorsTheWritesAfterAnUndoneRestoreThatTheStandbyHasAdopted`.

The same shift made seed 15 of `keepsScheduledPointsUnderFaults` fail in its final resync, because a stepped clock refused every attempt without the peer's epoch. That was
[a bug of the product](retry-yields-to-unseen-takeover.md). `Deployment.standDown` briefly recorded the epoch, which hid it. A model reviewer reverted that: at 7c54cff7 with the original simulator, the seed passes, and fails without a5d59ea1.
