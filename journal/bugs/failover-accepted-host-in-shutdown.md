# A failover accepted a host that was shutting down

Found by a model tester of 0.4.0 (`move_accepts_stopped_host`). The dry run passed, and the server then ran in neither region.

**Trigger.** Run `node stop-servers` on the server's host in the standby region, leave that node up, and run `failover`.

**Cause.** The shutdown marker was known only to its host.

**Fix.** A node publishes it with its liveness, from feature level 2. The check that failovers, restarts, migrations and drains share refuses such a host.

**Tests.** `MigrationFaultTest.refusesMoveToHostThatShutsDown`, and `CatalogRollbackTest` for the publication.

**Cost.** The marker takes a few seconds to be published.
