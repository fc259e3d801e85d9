# A reseed after a restore in place hid a lost block (partly open)

- **Found by** a model, from reading [the rule for restored lost blocks](point-hides-damaged-source.md), and reproduced in the simulator.
- **Symptom.** A block was lost on all replicas long after a restore in place. A reseed sent it as lost, and the group was `protected`.
- **Cause.** A reseed has no base, so every block that the live content shared with a backup from before any restore counted as restored.
- **Fix.** The block must also differ from the content that a restore replaced. A restore changes few blocks, so that covers most of a disk.
- **Second fix.** That left a block that the restore did change, and that was intact then. At feature level 2, a primary now logs the ranges that its deltas carry as lost. A reseed sends a block as lost only if it is among them, or the peer has not acknowledged its restore.
- **Rejected.** A backup's label has only 32 ranges, from its own reads at any time, and the backup can be deleted. Sending no lost block in a reseed blocks every reseed of a group with a restored lost block.
- **Cost.** One log command and one stored field. A restore to a backup that shares a lost, unmirrored block with the live content leaves the group `source_damaged` until that block is overwritten.
  So does [a reseed of a restored lost block that is not recorded](reseed-stalls-at-restored-lost-block.md): one that no delta carried, was mirrored below level 2, lies beyond 64 ranges, or whose primary failed just as it sent it.
- **Limit.** A recorded range is never removed, so the first rule alone applies if the same address is restored and lost a second time. It also applies below level 2.
  The group is then wrongly `protected`. `DamagedSourceTest.namesDamageOfBlockThatWasRestoredAndLostTwiceInAReseed` is expected to fail.
- **Tests.** `DamagedSourceTest.namesDamageOfBlockThatARestoreLeftUnchangedInAReseed` and `namesDamageOfBlockThatWasRestoredIntactInAReseed` each failed before its fix. `LostBackupBlockTest.reseedsLostBlocksOfRestoreInPlace` covers the reseeds that must pass.
