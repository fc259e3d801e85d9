# A directory from before a replacement overwrote the replacement's configuration

- **Found by** an independent, model-run test of maintenance and upgrade.
- **Symptom.** Its higher epoch won the election. The two current members then exited, and their databases were gone.
- **Cause.** The member voted long before the node compared region IDs.
- **Fix.** A member's report has its directory's region ID. No election starts while IDs differ, and a member exits if a majority or a
  serving member has another. Members of 0.2.0 report no ID, and had joined those of 0.3.0 silently. A 0.3.0 node now waits and names them.
  A 0.2.0 member cannot be made to refuse: it can still follow a 0.3.0 quorum, and its node's connections are then refused by protocol
  version.
- **Cost.** With three members, the region waits until the refused one is started with an empty directory, or for `region recover`.
- **Tests.** `EmbeddedMemberTest.refusesDirectoryFromBeforeReplacementAlthoughItsHistoryIsHigher` and `AdmissionTest`.
