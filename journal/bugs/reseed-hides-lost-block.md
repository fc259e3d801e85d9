# A reseed after a restore in place hid a lost block (partly open)

- **Found by** a model, from reading [the rule for restored lost blocks](point-hides-damaged-source.md), and reproduced in the simulator.
- **Symptom.** A block was lost on all replicas long after a restore in place. A reseed sent it as lost, and the group was `protected`.
- **Cause.** A reseed has no base, so every block that the live content shared with a backup from before any restore counted as restored.
- **Fix.** The block must also differ from the content that a restore replaced. A restore changes few blocks, so that covers most of a disk.
- **Open.** A block that the restore did change, and that was intact then. Nothing records which blocks were lost at the restore: a backup's label has only 32 ranges, from its own reads, and the backup can be deleted.
  Sending no lost block in a reseed was tried earlier, and blocks every reseed of a group with a restored lost block. The reseed's backup keeps the standby's intact copy.
- **Cost.** A restore to a backup that shares a lost, unmirrored block with the live content leaves the group `source_damaged`.
- **Tests.** `DamagedSourceTest.namesDamageOfBlockThatARestoreLeftUnchangedInAReseed` failed before the fix. `namesDamageOfBlockThatWasRestoredIntactInAReseed` is expected to fail.
