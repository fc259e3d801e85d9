# A server behind a wrapper script was neither awaited nor killed

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** The wrapper died at SIGTERM, the failover reported every write, and the server's flush was refused.
- **Cause.** Without its leader, a process counted only if its environment had the instance ID, which a process title overwrites.
  A process that left the session never counted.
- **Fix.** `ProcessScan` takes the session, the holders of the ID or of the record's descriptor, the processes of the previous scan, and all
  their descendants. Linux reuses no pid that is still a session's ID, so a session that the node has been watching needs no other evidence.
- **Failed attempt.** SIGTERM first went to all of them at once. A model-run tester showed that this ended a daemon which the server needed for its
  last flush. Processes outside the session now get it once the session is empty (`signalsADaemonOnlyOnceItsServerHasExited`).
- **Limit.** A process that has dropped both its environment and descriptor 9 is missed if it also left the session and lost its parent before
  the stop, or if the leader exited while the node was down.
- **Cost.** A daemon that a server starts is now stopped with it.
- **Test.** `ProcessDriverTest.awaitsAndKillsChildThatOutlivesItsWrapper`.
