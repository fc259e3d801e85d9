# A stale guest on `GROUP/DISK` overwrote restored or resynced data

- **Found by** an independent, model-run test of suspected faults of the operator's tools.
- **Symptom.** An idle QEMU reconnects only at its next request. After a restart of its node it passed the check of a restore in place, and
  then wrote onto the restored disk. A failback did not check at all.
- **Cause.** The only knowledge of clients was the list of open connections.
- **Fix.** A connection without an epoch is logged with its first write, and removed when its client closes it. A restore in place and a failover to
  that region are refused while an entry remains, and a takeover names it. `failover` gains `--force`.
- **Rejected.** Logging every attach would make each reader a reason to refuse. Leaving a revoked connection open for good would fence QEMU, but
  break the documented close; the node waits 1 s instead, in which a tool closes it.
- **Failed attempt.** Every FIN or reset first counted as the client's close. A model-run tester unlisted a live guest with a proxy's idle timeout,
  and with TCP keepalive. A reset no longer counts, nor a FIN after 5 s of silence. Requiring `DISC` would refuse after every simple client.
- **Limit.** A client that never wrote, or whose connection gets a FIN just after a request, looks like a new tool. Creating a deleted
  group again is not refused; the deletion names the client.
- **Cost.** Two log entries for each such connection. After a node has ended one, the next restore or failback needs `--force`, even if the client is gone.
- **Tests.** `AttachedClientsTest`: `refusesAndNamesAWriterWhoseNodeHasRestartedUntilForced`, `refusesAFailbackToAWriterFromBeforeTheStandDown`,
  `namesAWriterFromBeforeTheStandDownInATakeover`; `TransmissionTest.keepsAWriterRegisteredIfTheNodeClosedItsConnection`.
