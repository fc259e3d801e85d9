# A restored group's uncopied data was missing from resyncs, branches and diffs

- **Found by** an independent, model-run tester of the core.
- **Symptom.** The peer created the same name during a cut, while the group was being copied from a backup. A resync of 96 MiB into 40 MiB was accepted, the status
  said that the peer held 127 MiB of which it had nothing, and `group diff` gave 10 MiB for 120.
- **Cause.** The fix in [status-understates-seeding.md](status-understates-seeding.md) added the uncopied data to the divergence alone. The branch's figure was a regression of it.
- **Fix.** The reports to the peer and the branch's remainder include that data too.
- **Cost.** `group diff` promises exact figures, and that amount is an upper bound, so it is refused until the copy ends.
- **Tests.** `RestoredSeedingTest`: `refusesResyncIfUncopiedDataDoesNotFit`, `countsNoUncopiedDataAsHeldByPeer`, `comparesNothingWhileDataIsUncopied`.
