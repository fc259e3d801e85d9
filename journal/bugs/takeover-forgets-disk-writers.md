# A takeover forgot who had written each disk

- **Found by** a model tester of the unreleased fixes, with `failover_unfences_replaced_client` and `heal_admits_idle_client`.
- **Symptom.** A server on `g/d` that another had replaced followed a planned failover, and overwrote its successor's block. So did an idle guest whose writes were all mirrored, after a new server had written in the survivor.
- **Cause.** The fence on a replaced writer was state of one region. The fences across regions asked only whether a client had seen other content than the takeover's, and both had not.
- **Fix.** A report lists each disk's last and replaced writers without an epoch, and the standby logs them. A takeover makes them its own, so the ordinary rule for a replaced writer applies. They go when the peer's entries end, or at a clear that names them.
- **Rejected.** Reporting every closed connection in a split, as the tester proposed. It would fence each host that ever ran fio, and miss a guest whose connection closed before the cut.
- **Tests.** `StaleClientsTest.replacedServerStaysFencedAfterAPlannedFailover` and `idleClientOfThePeerIsFencedOnceAnotherHasWrittenItsDisk`, seen to fail without the fix.
- **Cost.** About 40 bytes of each report for each such disk, and a log entry in the standby when a writer changes. A host whose client ended without `DISC` in one region needs `@EPOCH` or a clear in the other, once another host has written that disk.
