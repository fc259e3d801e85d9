# A connection that ended with its node exempts its host from a split's fence (partly open)

- **Found by** a model tester of the unreleased fixes, with `restarted_node_admits_peer_host`.
- **Symptom.** A node had once restarted under a client, which reconnected, wrote and exited. In a later split, the other side's guest on that host was not fenced, and overwrote the survivor's block.
- **Cause.** An entry counts as open unless its gateway has logged the close, which a stopped node cannot do. [The earlier fix](closed-entry-admits-returning-client.md) covers only a client's own close.
- **Failed fix.** Asking the gateways which connections are open passed the script. But it fenced a side's own guest whose node had failed just before the heal, if the other side used the same host. `FlappingLinkIT` and `DeploymentStormIT` failed with it, and it was undone.
  Exempting each disk's last writer as well would, by reading, still fence a guest that had attached and not yet written.
- **Fix.** When a connection that has written sends `DISC`, `RecordSupersededWriters` marks the earlier entries of its host and disk. They exempt that host no longer, and are otherwise unchanged. None of those connections can write any more, so no running writer loses its exemption.
  Any later `DISC` would not do: a tool that only reads sends one beside the running guest.
- **What remains.** A client that never returned after its node had stopped, or that returned and did not write, leaves the same log as a guest that is about to reconnect. Its host needs `@EPOCH`, like one that both sides share, or an `attachment clear` before the split.
- **Tests.** `StaleClientsTest.exemptionEndsWhenALaterWriterOfTheHostSendsDisconnect`. `connectionThatEndedWithItsNodeDoesNotAdmitAClientOfTheOtherSide` shows the rest, and is expected to fail. `writerWhoseNodeFailedBeforeTheHealReconnectsFromASharedHost` guards against the failed fix.
- **Cost.** One log command and one stored field, at feature level 2.
