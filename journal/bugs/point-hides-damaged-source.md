# A recovery point made the mirror skip a damaged live block

Found by a model tester of 0.4.0, with `point_hides_damaged_source`. The group was `protected`, and a failover exposed a block that read as `EIO`.

**Cause.** A delta sent a lost marker for any lost block that its target shared with any backup.

**Fix.** Only a block that a restore in place since the delta's base took from its backup is sent as lost. Any other makes the group `source_damaged`.

**Test.** `DamagedSourceTest.namesDamageOfBlockThatRecoveryPointShares`.

**Cost.** A restored lost block now blocks a later reseed, or the restore's own delta once the backup of the replaced content is deleted, until it is overwritten.
