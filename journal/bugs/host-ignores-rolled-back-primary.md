# After a restore from old media, a host ignored every order

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** A release left the server running, and the takeover failed with `servers_not_running`.
- **Cause.** The host adopted a directive version from the process record, and the restored region's terms were lower.
- **Fix.** The host answers a lower version with its own. If the sender then confirms its term with its replicas, no newer primary can have
  issued that version, so it names the version as abandoned and the host obeys.
- **Rejected.** Adopting no version would let a deposed primary stop a newer primary's server after a restart of the host.
- **Test.** `ShardSupervisorTest.obeysPrimaryWhoseTermWasRolledBack`.
