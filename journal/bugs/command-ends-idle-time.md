# A node in a split never counts as idle

- **Found by** `LargeDiskIT.resyncsOnlyDivergedBlocks`, which failed on busy machines in 0.4.0 too: the nodes did not stop reading within 3 minutes.
- **Symptom.** After the last write of a split, each node reclaimed its log at 0.5 to 4 MiB/s. It ran unpaced for only 2 s of each minute, which samples of `rchar` showed.
- **Cause.** Large rewrites run unpaced after 60 s without a log record. A group that is beyond its RPO logs its history every 60 s (`RpoRecorder`), and each such command restarted the idle time.
  On a fast disk, a twentieth of the time sufficed for the test.
- **Fix.** The long idle time counts only records that store blocks (`WriteActivity.hasNoWriteSince`). A command still ends unpaced work for 1 s.
- **Cost.** The first command after a minute without writes can wait behind a step of 4 MiB, as it could on a node that logs nothing.
- **Wrong guess.** That the host's disk was too slow for the folds. The test's limits are unchanged.
- **Changed test.** `PointThinningTest.freesSpaceForWritesThatExceedTheVolume` then failed. It required thinning on its fourth day, which leaves about one reserve available and so needs none: only a transient use of space had caused it, and an added status query made it pass again.
  With the same workload, it now requires no thinning on the first two days, and thinning on the third, which needs it.
- **Test.** `LogReclaimTest.reclaimsIdleLogAlthoughCommandsAreLogged`.
