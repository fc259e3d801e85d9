# One flipped bit in a member's `currentEpoch` rolled the catalog back

- **Found by** an independent, model-run test of the core.
- **Symptom.** A member that had been down read 9 in place of 1 after a power loss. It won the election, and a newer group vanished from both intact members.
- **Cause.** The file has no checksum, and histories are ordered by epoch first. ZooKeeper refuses a current epoch above the accepted one, but the repair of an
  interrupted synchronization raised the accepted epoch before that check.
- **Fix.** Such an epoch is reset to that of the last logged transaction, as after a crash just before the file was written.
- **Limit.** Damage that stays at or below the accepted epoch is not detected. It needs a member that stopped between accepting an epoch and synchronizing.
- **Test.** `MemberDirectoryTest.trustsCurrentEpochOnlyIfItWasAccepted`.
