# A survivor from old media reported a resync that could never end (S8)

- **Found by** reading the code; the simulator confirmed it.
- **Cause.** `ProtectionRules` returned `resyncing` for any peer at its fork, also if this region no longer retained that snapshot.
- **Fix.** A sender without a base for a delta reports `no_common_snapshot` first.
- **Test.** `RestoredRegionTest.reportsNoCommonSnapshotWhenTheSurvivorOfAResyncReturnsFromOldMedia`.
- **Related.** One run had shown `resyncing` while two of the standby's nodes were frozen, and kept no output. `queries-counted-as-contact.md` explains that, and
  `PartialLinkFaultTest.reportsNoResyncWhileTheStandbyLacksItsQuorum` shows that it does not happen now.
