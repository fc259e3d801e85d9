# A running peer could be replaced while no group had a primary

- **Found by** a model tester of 0.4.0, with `replace_ignores_answering_peer`.
- **Symptom.** `region pair --replace` gave up the active region.
- **Cause.** Only the groups' statuses counted as contact with the peer.
- **Fix.** The node's link counts too.
- **Cost.** None.
- **Test.** `RegionRoutesTest.refusesToReplacePeerWhoseLinkAnswersAlthoughNoGroupDoes`.
