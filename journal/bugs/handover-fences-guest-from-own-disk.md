# A handover fences a guest from its disk with a lower instance number (open)

- **Found by** a model tester, with `handover_fences_guest_from_own_disk`. It loses no data.
- **Symptom.** A guest had `d@1/5` and `e@1/6`. Its target lost its connections, and completed the handover by a write to e. `d@1/5` could then never attach.
- **Cause.** `Handovers.claimRemainingDisks` gives a disk without a target the highest number of the others.
- **Not built.** Skipping a number that the source has too would leave the source unfenced on d if the target uses 6 for both disks. Nothing tells the two cases apart.
- **Test.** `HandoverTargetsTest.migratedGuestReconnectsToItsDiskWithALowerNumber`, expected to fail.
