# A guest that one region had fenced wrote in the other after a failback (open)

- **Found by** a model tester of the unreleased fixes, with `failback_admits_fenced_client`.
- **Symptom.** A guest on `g/d` followed a failover, was fenced in south and kept running. After a clear in north and a failback, north acknowledged its write.
- **Cause.** A fenced client's connection has a current entry, and a report lists only stale ones as having other content. Inherited writers are not reported either.
- **Fix to try.** Report the hosts of fenced entries as `staleClientHosts`. Nothing has been attempted.
- **Test.** `StaleClientsTest.clientThatThePeerHasFencedCannotFollowAFailback`, expected to fail.
- **Cost of leaving it.** The clear in the standby relies on the operator's word that the guest has stopped.
