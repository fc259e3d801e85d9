# A connection that ended with its node exempts its host from a split's fence (open)

- **Found by** a model tester of the unreleased fixes, with `restarted_node_admits_peer_host`.
- **Symptom.** A node had once restarted under a client. In a later split, the other side's guest on that host was not fenced, and overwrote the survivor's block.
- **Cause.** An entry counts as open unless its gateway has logged the close, which a stopped node cannot do. [The earlier fix](closed-entry-admits-returning-client.md) covers only a client's own close.
- **Failed fix.** Asking the gateways which connections are open passed the script. But it fenced a side's own guest whose node had failed just before the heal, if the other side used the same host. `FlappingLinkIT` and `DeploymentStormIT` failed with it, and it was undone.
  Exempting each disk's last writer as well would, by reading, still fence a guest that had attached and not yet written.
- **Fix to try.** Mark an entry as superseded when a later connection of its host to its disk sends `DISC`. That must only end the exemption, because a tool on the host sends one too.
- **Tests.** `StaleClientsTest.connectionThatEndedWithItsNodeDoesNotAdmitAClientOfTheOtherSide`, expected to fail. `writerWhoseNodeFailedBeforeTheHealReconnectsFromASharedHost` guards against the failed fix.
- **Cost of leaving it.** Such a host needs `@EPOCH`, like one that both sides share.
