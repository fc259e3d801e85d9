# A host that had been cleared after a takeover was fenced again when the link returned

- **Found by** a model tester of the unreleased fixes, with `heal_fences_cleared_host`. It was a regression from [the fence for the peer's clients](failover-admits-stale-client.md).
- **Symptom.** The operator had stopped and cleared the lost region's client. When that region returned, the client's host got `EPERM` in the survivor, unless it was connected just then.
- **Cause.** The clear admitted only the hosts that were fenced already, and during the cut none was.
- **Fix.** A clear of the peer's stale clients admits all the addresses that the peer had reported.
- **Test.** `StaleClientsTest.clientThatWasClearedAfterATakeoverStaysAdmittedWhenTheLinkReturns`.
- **Cost.** The clear is trusted: a client of such a host that still runs on the other side can move over.
