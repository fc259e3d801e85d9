# A second copy waited for space that it did not need

- **Found by** the backups developer, while reading the code for [two missing copies](backups-without-second-copy-after-long-history.md). The simulator reproduced each case.
- **Symptom.** A stand-down's backup got no second copy for as long as the peer's free space stayed the same, although the copy fitted there. Nothing was logged.

| Cause | Fix | Test in `BranchSpaceTest` |
|---|---|---|
| `CopyTarget` checked the space before the base. When the peer branch completed a delta after the seal, the offer still started at the older snapshot, so the receiver demanded space for data that it had just stored. | It answers `UNUSABLE_BASE` first if its branch is a newer base. | `needsNoSpaceInSecondCopyForDeltaThatBranchCompletesAfterSeal` |
| The offer's size was the sum of all runs and layers, with every overwritten version. It could exceed the size of the disks. | After `NO_SPACE`, `CopyQueue` counts the delta once. Above 20,000 ranges it still uses the estimate, limited to the disks' size. | `needsNoSpaceInSecondCopyForOverwrittenBlocks` |
| The queue was strictly in order, so one copy that did not fit blocked all the group's later ones. | After `NO_SPACE` for a copy of which nothing is staged, the smallest queued copy is offered. | `sendsSecondCopyThatFitsBeforeEarlierOneThatDoesNot` |

- **Rejected.** Checking every base before the space would rebase a waiting copy at each snapshot of a busy group. Rotating the queue at each refusal would discard staged data, and exchange reports without pause.
- **Cost.** One scan of up to 20,000 ranges for each queued copy, only after a refusal. No format changes: a refusal now fills the existing `stagedAddress`.
- **A partly staged copy** pauses between one and two reserves of available space, where a later copy fits only in the space of the staged data. After a minute of that, the
  smallest copy is offered, and the receiver discards the staged one. Only a smaller copy overtakes, and no recovery point, so restarts are bounded. Discarding at two reserves would remove
  the hysteresis, so a copy that barely fits could restart without end. The test is `sendsSecondCopyThatFitsBeforePartlyStagedOneThatDoesNot`.
