# A revocation outlasts the resync, and blocks the next automatic takeover

- **Status.** Open. An operator's takeover still works.
- **Found by** a model tester, in 2 of 2 runs. A run in which north reached the witness again 5 s before south's loss passed.
- **Trigger.** Use a witness and `auto_takeover: 10s`.
  1. Cut the link, and drop north's packets to the witness. South takes over. `local witness cut` hid the bug, probably because the emulator delivers the queued requests at the heal.
  2. Heal the link, stand north down, and wait until the group is `protected`.
  3. Kill south's nodes. Let north reach the witness again 4 s later.
- **Shows as** no takeover in 55 s, where one is due after the doubled period of 20 s. North's witness state is `leased`, and the record still has `revoked_region: north`.
- **Cause** (read). `Witness.handleRequest` clears `revokedRegion` only for the revoked region's own request with `reachesPeer`. South's requests, which had `reachesPeer` throughout, do not count, and north does not remember that it has reached its peer since. Nothing clears it while south is down.
- **Test.** `WitnessOutageTest.resyncedRegionTakesOverFromLostPeer`, expected to fail.
