# A guest that arrived by a handover was never fenced from its other disks

- **Found by** a model tester, with `migrated_guest_escapes_server_fence`.
- **Symptom.** A successor wrote one of its disks. The guest was fenced from that one, but its write to another was acknowledged.
- **Cause.** A handover's target was exempt from the fence on replaced writers for the life of its connection.
- **Fix.** It is refused once another connection of the same handover has been replaced by another identity.
- **Rejected.** Ending the exemption at the completion would fence a guest for a replaced writer that merely shares its identity.
- **Failed attempt.** The first fix missed a guest that had reconnected to the replaced disk, which a second model tester reproduced. A writer now records its log index, and one of the guest's identity counts if it follows the completion.
  `ReplacedServerTest.fencesAMigratedServerFromItsOtherDiskAfterItHasReconnectedToOne` failed before.
- **Cost.** One more stored field for each writer. A migrated guest is now fenced like any other replaced server.
- **Tests.** `ReplacedServerTest.fencesAReplacedServerFromItsOtherDiskAlthoughItArrivedByAHandover`, seen to fail without the fix. `migratedServerKeepsItsOtherDiskAfterItReconnectsToOne` guards plain use.
