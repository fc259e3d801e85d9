# A restart just after a cancelled migration killed the guest

Found by a model tester of 0.4.0 (`restart_after_cancelled_migration_kills_guest`). 4 of 6 guests got SIGKILL without a flush.

**Trigger.** Migrate from node 1 to node 2. Once the target's QEMU exists, apply `hosts` with node 3 and request a restart, back to back through the API.

**Cause.** The restart's handover replaced the cancelled one before the source had resumed. It named no instance, so the host found no order.

**Fix.** That of [the renamed guest](renamed-guest-was-killed-in-migration.md).

**Test.** `MigrationFaultTest.signalsSourceWhoseHandoverIsRemovedOrReplaced`.

**Cost.** None beyond that fix.
