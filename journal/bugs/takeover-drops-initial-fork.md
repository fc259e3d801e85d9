# A takeover after a resync of twins drops their fork (W18, open)

- **Found by** an independent, model-run test of custody and resync.
- **Shows** when both regions create one name during a cut, one stands down, and it takes over by force before any delta arrives. The next resync is refused with
  `no_common_snapshot`, and neither side gets a peer branch. No data is lost, and `--reseed` continues.
- **Cause.** `CustodyTransitions.applyTakeover` resets the history to the stand-down's backup, which drops the initial snapshot.
- **Plan, not tried.** Keep that snapshot below the backup's, behind a flag in `TakeOver`. The backup's writes then need an oldest write time, which its label lacks.
- **Test.** `TwinCreationTest.resyncsWithoutReseed`, expected to fail.
