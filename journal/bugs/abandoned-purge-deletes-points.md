# A purge that a stand-down had abandoned still deleted the points

- **Found by** a model tester's reading of 0.4.0, and reproduced in the simulator.
- **Symptom.** North ran `group delete --purge`, south took over before the deletion arrived, and north stood down. The group lived on, and a day later north's points were gone.
- **Cause.** A purge marks each point like `backup delete` does, and nothing removed the mark.
- **Fix.** `BackupTable` records which points only a purge has marked, and a seal unmarks them. They are marked again if the survivor's history has the purge too.
- **Cost.** One stored set, at feature level 2. A stand-down restarts the 24 hours of a purge that stands.
- **Test.** `PointRetentionTest.keepsThePointsOfAPurgeThatAStandDownAbandons`, with a resync and a reseed. A point that was deleted by name still goes.
