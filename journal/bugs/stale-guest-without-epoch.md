# A stale guest on `GROUP/DISK` overwrote restored or resynced data

- **Found by** an independent, model-run test of suspected faults of the operator's tools.
- **Symptom.** An idle QEMU reconnects only at its next request. After a restart of its node it passed the check of a restore in place, and
  then wrote onto the restored disk. A failback did not check at all.
- **Cause.** The only knowledge of clients was the list of open connections.
- **Fix.** A connection without an epoch is logged with its first write, and removed when its client closes it. A restore in place and a failover to
  that region are refused while an entry remains, and a takeover names it. `failover` gains `--force`.
- **Rejected.** Leaving a revoked connection open for good would fence QEMU, but
  break the documented close; the node waits 1 s instead, in which a tool closes it.
- **Failed attempt.** Every FIN or reset first counted as the client's close. A model-run tester unlisted a live guest with a proxy's idle timeout,
  and with TCP keepalive. A reset no longer counts, nor a FIN after 5 s of silence. Requiring `DISC` would refuse after every simple client.
- **Second fix.** Model-run testers showed four gaps: a guest that had only read, a proxy's FIN just after a request, a deleted name that was created or
  restored again, and a guest that last wrote under 0.2.0. A client is now logged by its attach, which removed the bookkeeping in the write path. Every
  creation of a name checks the list, and takes `--force`. A disk whose last writer session predates 0.3.0 counts as an entry, unless it is managed.
- **FIN without `DISC`.** A trace of `qemu-nbd` shows that QEMU, `nbdcopy` and `nbdinfo` send `DISC`, and that fio does not. A guest that a proxy cuts off
  therefore differs from fio only in its handshake: QEMU always selects `base:allocation`. Such a client now needs `DISC`.
- **Third fix.** That left a reconnecting client that selects no context, behind a proxy that sends a FIN within 5 s of a request. It sends the same bytes as fio,
  so no rule can refuse for one and not for the other. Both are now refused: only `DISC` removes an entry. The timer and the test of the handshake are gone.
- **Rejected.** Fencing such a client when it returns. A node cannot recognize it, so every later client of `GROUP/DISK` would be refused too.
- **Cost.** After fio, or any tool that sends no `DISC`, has used `GROUP/DISK`, the next restore in place, failback or reuse of the name needs `--force`.
  Two log entries for each such connection, and its attach waits for a commit. After an upgrade, a region that has not
  written a disk since needs `--force` once. After a node has ended one, the next restore or failback needs `--force`, even if the client is gone.
- **Tests.** `AttachedClientsTest`: `refusesAndNamesAWriterWhoseNodeHasRestartedUntilForced`, `refusesAFailbackToAWriterFromBeforeTheStandDown`,
  `namesAWriterFromBeforeTheStandDownInATakeover`; `TransmissionTest.keepsAWriterRegisteredIfTheNodeClosedItsConnection`. For the second fix:
  `refusesAFailbackToAClientThatHasOnlyRead`, `refusesToCreateADeletedNameAgainUntilForced`, `refusesToRestoreUnderADeletedNameUntilForced`,
  `TransmissionTest.unregistersAClientWithQemusHandshakeOnlyAfterDisconnect` and `UnguardedWritersTest`. For the third:
  `TransmissionTest.keepsAClientWithoutMetaContextRegisteredAfterItsProxyCloses`.
