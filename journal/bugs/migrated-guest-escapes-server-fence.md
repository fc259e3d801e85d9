# A guest that arrived by a handover was never fenced from its other disks

- **Found by** a model tester, with `migrated_guest_escapes_server_fence`.
- **Symptom.** A successor wrote one of its disks. The guest was fenced from that one, but its write to another was acknowledged.
- **Cause.** A handover's target was exempt from the fence on replaced writers for the life of its connection.
- **Fix.** It is refused once another connection of the same handover has been replaced by another identity.
- **Rejected.** Ending the exemption at the completion would fence a guest for a replaced writer that merely shares its identity.
- **Still open.** If the guest had reconnected to the replaced disk before, its remaining connections from the handover stay exempt. A second model tester reproduced that. No fix was built: it must tell this guest's later connection from an earlier writer of the same identity, and a writer records no log index.
  `ReplacedServerTest.fencesAMigratedServerFromItsOtherDiskAfterItHasReconnectedToOne` is expected to fail.
- **Tests.** `ReplacedServerTest.fencesAReplacedServerFromItsOtherDiskAlthoughItArrivedByAHandover`, seen to fail without the fix. `migratedServerKeepsItsOtherDiskAfterItReconnectsToOne` guards plain use.
