# A stale client followed a planned failover, and wrote onto restored content

- **Found by** a model tester, with `failover_admits_stale_client`. Release 0.4.0 has it too.
- **Symptom.** A restore in place made a client of `g/s` stale in north. After a planned failover it reached south, which acknowledged its write. The other order, a failover and then a restore in south, did the same.
- **Cause.** A takeover with the final snapshot dropped the peer's clients, because those normally know that content.
- **Fix.** Each region logs the addresses of the peer's clients (`PeerHosts`). It fences those that the peer reports as stale, and all of them when it replaces its own content.
- **Wrong guess.** The [first fence for a split](split-loser-client-writes-in-survivor.md) also stayed on the side that stood down, where it would have refused the survivor's clients after a planned failback. A standby now keeps only the stale ones.
- **Tests.** `StaleClientsTest.clientCannotFollowAPlannedFailoverOntoRestoredContent` and `survivorsClientFollowsAPlannedFailoverToTheSideThatStoodDown`.
- **Cost.** One log entry in the peer for each change of the addresses. After a restore, a host whose tool left an entry in the other region needs `attachment clear`, even after `--force`.
