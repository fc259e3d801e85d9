# A revocation outlasted the resync, and blocked the next automatic takeover

- **Found by** a model tester, with `ended_revocation_blocks_takeover`.
- **Symptom.** North lost the link and the witness, and south took over. North was resynced, and reached the witness again only after south was lost. It never took over.
- **Cause.** Only the revoked region's own request, sent while it reached its peer, ended the ban on revoking.
- **Fix.** The other region's request ends it too, if that reaches the peer and asks for no revocation. The ban is no rule of the model: `SINGLE_WRITER` rests on the revocation's number, which stays.
- **Test.** `WitnessOutageTest.resyncedRegionTakesOverFromLostPeer`, which was expected to fail before.
- **Cost.** None. The witness must be upgraded for it.
