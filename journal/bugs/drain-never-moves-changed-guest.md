# A drain failed on every attempt for a guest with changed parameters

Found by a model tester of 0.4.0 (`drain_never_moves_changed_guest`). The drain planned a migration, whose target had another memory size.

**Cause.** The dry run noticed only a gained disk.

**Fix.** The refusal of [migration-swaps-disks](migration-swaps-disks.md) makes the drain plan a restart.

**Test.** `InstanceDefinitionTest.refusesMigrationOfChangedServerUntilItRestarts`.

**Cost.** None.
