# Three dry runs succeeded for commands that fail

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** `release` of a split group, a restore onto a name whose primary was paused, and `region pair` after a wipe.
- **Cause.** The first did not ask the peer, the second took a timeout of 1 s for a free name, and the third only listed the pairing.
- **Fix.** A release's dry run asks the peer, and is `failed` if the final snapshot could not be delivered. A clone's looks the name up in
  the catalog, waits 8 s for a placed one, and fails after that. Pairing compares the regions' IDs.
- **Cost.** During a cut, `release --dry-run` waits for the peer's timeout and exits with 1, like the command.
- **Tests.** `DryRunTest`; `RegionIdentityTest.acceptsUnpairedReplacementExceptForPlainPairing`.
