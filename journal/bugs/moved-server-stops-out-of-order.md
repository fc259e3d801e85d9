# A moved server was sealed while it stopped, or stopped out of order

- **Found by** an independent, model-run tester of managed servers.
- **Symptom.** A server that still ran on its former host was not awaited by a new primary, and got SIGTERM in the first stage.
- **Cause.** A plan to stop placed each server only on the host in its spec.
- **Fix.** It also places the server on each host for which the log lists an instance.
- **Test.** `ShardSupervisorTest.stopsMovedServerOnItsFormerHostInBootOrderUnderNewPrimary`.
