# A deleted group's idle client wrote to a new group of that name in the other region

- **Found by** a model tester (`creation_in_peer_admits_idle_client`).
- **Symptom.** A client had lost its connection without `DISC`. Its group was deleted, and created again in south. The client followed its address, and overwrote the new guest's block.
- **Cause.** A region omits a disconnected client whose writes are mirrored, because a takeover gives it the same content. A creation does not, and found no host to fence.
- **Fix.** A deleted group reports the hosts of all its entries.
- **Cost.** Such a host cannot write the new group without `@EPOCH` until its entry is cleared, as the manual says.
- **Open regression.** The creation's result does not name the fenced hosts, and its `--force` does not clear them (`forced_creation_fences_new_client`). The old bug lost data, so the fix stays. `InheritedFencesTest.forcedCreationInTheOtherRegionAdmitsOrNamesTheHostOfAFormerClient` is expected to fail.
- **Test.** `InheritedFencesTest.clientOfADeletedGroupIsFencedFromANewOneInTheOtherRegion` failed before the fix.
