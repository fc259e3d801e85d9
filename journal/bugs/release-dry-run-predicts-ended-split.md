# A release's dry run predicted a split that had ended

- **Found by** the simulator, in seed 170, after other changes had shifted its seeds.
- **Symptom.** The peer had stood down just before a cut. Just after the heal, `release --dry-run` said that the peer would lack the final snapshot because of a split.
- **Cause.** The dry run read the peer's record afresh, but judged the mirror by the committed state. The entry that records the stand-down was still in flight.
- **Wrong guess.** The oracle allows a report 10 s, and ignores cuts, so it looked too strict. But the dry run had a fresh answer.
- **Fix.** The prediction waits for that commit. Ignoring the flag when the peer answers as a standby would have left the other outdated causes.
- **Test.** `ReleaseTest.dryRunSeesStandDownThatCutHasHidden`.
