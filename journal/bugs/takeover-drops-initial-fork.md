# A takeover after a resync of twins dropped their fork (W18)

- **Found by** an independent, model-run test of custody and resync.
- **Showed** when both regions created one name during a cut, one stood down, and it took over by force before any delta arrived. The next resync was refused with
  `no_common_snapshot`, and neither side got a peer branch. No data was lost.
- **Cause.** `CustodyTransitions.applyTakeover` reset the history to the stand-down's backup, which dropped the initial snapshot.
- **Fix.** If the backup was made on the retained initial snapshot, the takeover keeps that and puts the head on the backup, as a restore in place does. Entries of earlier releases
  name no backup, and replay as before.
- **Cost.** The age of the recovered writes is unknown, so lag and age are null until they are mirrored.
- **Tests.** `TwinCreationTest`.
