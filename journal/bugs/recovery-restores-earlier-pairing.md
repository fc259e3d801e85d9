# A region recovery restored the pairing from before a replacement

- **Found by** a model-run reading of the code.
- **Symptom.** Both regions were paired, but not with each other, and `region pair --replace` adopted only an unpaired region.
- **Cause.** The pairing is part of the configuration that a recovery can roll back.
- **Fix.** `--replace` also adopts a region that is already paired with the survivor. A client configuration that lists the replaced region
  looks the same, so a region now remembers the peers that it replaced, and refuses them.
- **Regression.** That list lacks the replacements by 0.2.0: see `replaced-region-is-adopted-again.md`.
- **Exit code.** Such a recovery exited with 1, because its wait for the quorum met the pairing check. That is now a warning.
- **Tests.** `RegionIdentityTest.repeatsReplacementThatRegionRecoveryHasUndone`, `reportsRegionRecoveryThatRestoresEarlierPairingAsDone` and `MaintenanceTest.neverAdoptsReplacedPeerAgain`.
