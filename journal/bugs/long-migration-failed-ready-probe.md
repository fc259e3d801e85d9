# A migration that outlasted `ready_timeout` was reported as failed

Found by a model tester of 0.4.0 (`long_migration_fails_ready_probe`). The command exited with 1 while the guest ran on the target.

**Trigger.** Use `ready_command: [sleep, "2"]` and `ready_timeout: 8s`, and limit the transfer to 2 MiB/s for 10 s through `SERVER.qmp`.

**Cause.** The probe's timeout began with the incoming machine, although no probe runs during a migration.

**Fix.** It begins at the resumption, also for a source that was not ready yet.

**Test.** `MigrationFaultTest.startsReadyTimeoutWhenTargetResumes`.

**Cost.** A guest that never becomes ready is reported later, by the length of the transfer.
