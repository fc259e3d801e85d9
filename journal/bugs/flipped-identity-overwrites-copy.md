# A flipped bit in `identity.json` overwrote its intact copy (partly open)

- **Found by** a model tester, while testing [an earlier fix](unreadable-identity-blocks-start.md).
- **Symptom.** One digit of `region_id` changed while the node was down. The node did not start, and neither file had the right ID afterwards.
- **Cause.** `DataDirectory.open` rewrote a valid copy that differed, before the ID had been compared with ZooKeeper's.
- **Fix.** A copy with a region ID stays until `bindToRegion`, which accepts the file that matches and rewrites the other.
- **Cost.** Two more small reads at a start.
- **Open.** A ZooKeeper member compares the ID of `identity.json` with the other members' before that, and halts. The intact copy can now replace that file. Reporting no ID while the files differ was rejected: the member could join another region's ensemble, and discard its database.
- **Tests.** `DataDirectoryTest.repairsEitherIdentityFileWithAFlippedRegionId` failed before the fix. `reportsNoFlippedRegionIdBeforeFirstContact` is expected to fail.
