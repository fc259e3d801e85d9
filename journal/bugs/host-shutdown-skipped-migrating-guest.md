# `node stop-servers` never stopped a guest that was migrating away

Found by a model tester of 0.4.0 (`host_shutdown_skips_migrating_guest`). The command exited with 4, and the guest still ran.

**Trigger.** Set `max-bandwidth` to 2 MiB/s through `SERVER.qmp` during a migration, and run `node stop-servers` on its source.

**Cause.** Only an inspection read the shutdown marker, and a migrating machine is not inspected.

**Fix.** Every step of a migration checks the marker, on both hosts. The migration fails, and the resumed guest is stopped in its turn. A first fix checked only during the transfer,
and missed a source that still waits for its target or its thaw.

**Test.** `MigrationFaultTest.cancelsMigrationThatHasNotBegunToSendWhenItsSourceShutsDown`.

**Cost.** A host's shutdown cancels its migrations.
