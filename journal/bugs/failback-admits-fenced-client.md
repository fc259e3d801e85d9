# A guest that one region had fenced wrote in the other after a failback

- **Found by** a model tester of the unreleased fixes, with `failback_admits_fenced_client`.
- **Symptom.** A guest on `g/d` followed a failover, was fenced in south and kept running. After a clear in north and a failback, north acknowledged its write.
- **Cause.** A fenced client's connection has a current entry, and a report listed only stale ones as having other content. Inherited writers were not reported either.
- **Fix.** Outside a split, a region reports the hosts of the peer's clients that it fences and has an entry of as `staleClientHosts`, also after they have closed their connections.
  That alone is not enough: the standby exempted a host from which it had an entry that counted as open, and the guest's own former entry is one. A standby now exempts no host.
- **Not done.** Reporting them in a split too would let two closed connections keep one host fenced on both sides. Reporting inherited writers as `diskWriters` would be exact to the disk, but a standby replaces its inherited writers with the peer's, so the fence would end just after the failback.
- **Test.** `StaleClientsTest.clientThatThePeerHasFencedCannotFollowAFailback`. `rightfulClientFollowsAFailoverAndAFailback` guards plain use.
- **Cost.** The fence covers the host, so its other clients of that group without `@EPOCH` need the clear too. A clear in the standby is refused while such a host is connected to the active region.
