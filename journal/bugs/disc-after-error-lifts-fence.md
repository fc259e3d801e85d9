# A stale client removed its own entry with `DISC`

- **Found by** a model tester of 0.4.0, with `disc_after_eshutdown_clears_stale_entry`.
- **Symptom.** A libnbd client got `ESHUTDOWN`, sent the `DISC` that the specification requires, reconnected, and overwrote the survivor's block.
- **Cause.** A node waited 1 s for `DISC` after a revocation, and took it as proof that the client had ended.
- **Fix.** `Transmission` ignores a `DISC` that follows any error reply or a revocation, and the wait is gone. An entry that is added beside a stale one is stale too, so a client that reconnects before it sends `DISC` stays listed.
- **Cost.** A tool on `GROUP/DISK` that exits after an error leaves an entry, which needs `attachment clear`.
- **Tests.** `TransmissionTest.keepsAWriterRegisteredIfDisconnectFollowsAnError`, and `StaleClientsTest.clientStaysStaleIfItReconnectsBeforeItsFirstConnectionSendsDisconnect`.
