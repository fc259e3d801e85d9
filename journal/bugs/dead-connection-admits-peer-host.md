# A connection that ended with its node exempted its host from a split's fence

- **Found by** a model tester of the unreleased fixes, with `restarted_node_admits_peer_host`.
- **Symptom.** A node had once restarted under a client. In a later split, the other side's guest on that host was not fenced, and overwrote the survivor's block.
- **Cause.** An entry counted as open unless its gateway had logged the close, which a stopped node cannot do. [The earlier fix](closed-entry-admits-returning-client.md) covered only a client's own close.
- **Fix.** Before it exempts a host, the primary asks the gateways which connections are open. A silent node's count as closed.
- **Test.** `StaleClientsTest.connectionThatEndedWithItsNodeDoesNotAdmitAClientOfTheOtherSide`, seen to fail without the fix.
- **Cost.** One query for each group whose two sides have clients on one host. That host's fence begins after the answer, up to 4 s later.
