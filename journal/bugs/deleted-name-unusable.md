# The name of a deleted group could not be used or protected again

- **Found by** an independent, model-run test of custody and resync, one of maintenance, and one of the operator's tools.
- **Symptom.** After a split whose survivor was the deletion, the other region could not create the name. After a replacement, the new
  region created a deleted or a standby's group, which was never protected, and its backups could not be copied there.
- **Cause.** A takeover leaves a deleted group active, and deleted groups were hidden from every command. A replacement placed a group only
  for a peer that holds custody, so it took a standby's names for free and never answered for them.
- **Fix.** A deletion releases itself once its peer has stood down to it. A replacement places every name that its peer has held, and refuses to create it
  with a message that names the next step. A deleted standby stays visible while its peer is active and unprotected, so a reseed reaches it. A copy to an
  empty peer starts from the empty snapshot.
  A new primary also releases an active, unflagged deletion, which frees the names that 0.2.0 left in that state.
- **Failed attempt.** Releasing every active, unflagged deletion also undid a takeover from a lost peer, after which the name was not free.
  `FeaturePairsTest` showed it.
- **Cost.** An automatic release in the history. A replacement holds an empty placement for each deleted name.
- **Tests.** `DeletedNameTest`; `GroupRoutesTest.listsDeletedStandbyOnlyWhileItsPeerIsActive`.
