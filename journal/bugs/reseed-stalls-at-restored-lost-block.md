# A reseed stalls at a restored lost block that no delta has carried (open)

- **Found by** a model tester, with `reseed_stalls_at_restored_lost_block`. It is a regression of [the second fix for a hidden lost block](reseed-hides-lost-block.md): 0.4.0 completes this reseed.
- **Symptom.** A group was restored in place to a point that both regions store, with a block that is lost in both. After a later reseed or `region pair --replace`, it stayed `source_damaged`, and the standby could not take over.
  So did a group whose restore had 70 separate lost blocks. Nothing is lost, and an overwrite of the blocks ends the stall.
- **Cause.** Such a restore sends no data, so `SourceDamage.acceptLostBlock` never records the block. The reseed then treats it as lost after the restore. The second case exceeds `MAX_MIRRORED_LOSS_COUNT`.
- **Not fixed.** The sender cannot tell this block from one that is lost only in its own region, where the stall is correct. That needs the standby's answer for the block, which is a new message. Nothing was implemented.
- **Rejected, from reading the code.** A revert, or accepting every block of a restore that sent no data, brings back the wrong `protected`. A higher range limit only moves the second case, and enlarges the group's state.
- **Also rejected, and not built.** Recording the point's known lost ranges at the restore changes nothing, because a point with such ranges is always sent as a delta.
  The standby's answer would not cover `region pair --replace`, whose standby has no copy. Reading the restored blocks after such a restore would, but must survive a change of primary, and would let a reseed replace the standby's intact block.
- **Test.** `DamagedSourceTest.reseedsRestoredBlockThatWasLostInBothRegions` is expected to fail. The case with over 64 ranges has no test.
