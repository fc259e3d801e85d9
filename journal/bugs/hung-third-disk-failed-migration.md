# A hung disk on a third node failed a migration

Found by a model tester of 0.4.0 (`hung_third_disk_fails_migration`). It was cancelled with a timeout of `query-migrate`.

**Trigger.** Migrate a writing guest between the two nodes that are not the primary. Once the transfer is active, delay the primary's syncs by 20 s with `strace -e inject=fsync,fdatasync:delay_enter=20s`.

**Cause.** The source's monitor does not answer while QEMU waits for the guest's last disk requests, and one timeout of 3 s failed the migration.

**Fix.** A source that has begun to send may be silent for 60 s, and is listed as `paused` after 10 s. A target's silence still fails the migration at once.

**Tests.** `MigrationFaultTest.waitsForSourceWhoseMonitorIsSilent` and `cancelsMigrationIfAMonitorStaysSilent`.

**Cost.** If only the machines' own connection hangs in the last phase, the guest resumes after 60 s in place of 3 s. That case is why the wait has a bound.
