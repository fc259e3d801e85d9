# A disk's rightful writer counted as fenced, because its predecessor had the same address (partly open)

- **Found by** a model tester, with `successor_certificate_counts_as_fenced`. It is a regression of [the failback's fence](failback-admits-fenced-client.md).
- **Symptom.** With TLS, a successor with the same IP address and another certificate blocked the standby's clear, and got `EPERM` after a forced clear and a failback.
- **Cause.** The replaced writer was matched with every entry of its host and disk, including that of the writer that had replaced it.
- **Fix.** The disk's current writer is omitted.
- **Cost.** None.
- **Open.** An earlier connection of the successor that ended without `DISC` still matches, until the active region is cleared. A second tester showed that with `reconnected_successor_counts_as_fenced`. An entry has no certificate subject, so a fix must store one.
- **Tests.** `StaleClientsTest.successorWithItsPredecessorsAddressFollowsAFailback`. `reconnectedSuccessorWithItsPredecessorsAddressFollowsAFailback` is expected to fail.
