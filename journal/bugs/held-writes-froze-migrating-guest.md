# A migration during held writes stopped the guest's processors

Found by a model tester of 0.4.0 (`held_writes_freeze_migrating_guest`). They stayed stopped until the link returned, and the guest was listed as running.

**Trigger.** Cut the link of a group with `rpo: 5s` and `rpo_policy: strict`, wait until its guest's write is held, and run `server migrate`.

**Cause.** QEMU stops the guest for the last pages, and waits for its disk requests under its global lock. Nothing considered the group's write restriction.

**Fix.** `HeldMigrations` refuses a migration during a hold, and cancels one after 5 s of a hold. An immediate cancellation would let a new primary's short hold fail a migration.

**Test.** `MigrationFaultTest.cancelsAndRefusesMigrationsWhileWritesAreHeld`.

**What remains.** If the last phase meets a hold that has just begun, only the write's answer frees QEMU. The guest is then listed as `paused`.

**Cost.** A guest cannot migrate while its writes are held.
