# A recovery point made the mirror skip a damaged live block

Found by a model tester of 0.4.0, with `point_hides_damaged_source`. The group was `protected`, and a failover exposed a block that read as `EIO`.

**Cause.** A delta sent a lost marker for any lost block that its target shared with any backup.

**Fix.** Only a block that a restore in place since the delta's base took from its backup is sent as lost. Any other makes the group `source_damaged`.

**Test.** `DamagedSourceTest.namesDamageOfBlockThatRecoveryPointShares`.

**Cost.** A restored lost block blocks the restore's own delta once the backup of the replaced content is deleted, until it is overwritten.

The first version also blocked every later reseed, and a restore whose disks had other numbers. Three cases of `FeaturePairsTest` found that, only in the full run.
The rule now uses epochs: the block must be shared with a backup from before a restore since the base. A reseed has no base, so any retained restore counts, and a block that was
restored intact and lost later was sent as lost. [That remainder](reseed-hides-lost-block.md) has its own fix.
