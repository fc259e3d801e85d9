# A cut between the ZooKeeper leader and one member hung that member's clients

- **Found by** an independent, model-run test of the clients.
- **Symptom.** With all ports cut between the two machines, the member's NBD clients and guests got no reply for groups whose primary had moved.
- **Cause.** A member's client used only its own server, which cannot serve without the leader. Its catalog froze, and requests went to the old primary.
- **Fix.** After 3 s without a connection, the client uses any member that serves.
- **Cost.** The node stays with that member until the connection ends. If that member freezes, the node's failovers wait 3 s longer, like those of a node that is no member.
  A node that starts during such a cut still waits for its own member, and counts as down.
- **Test.** `MemberSelectorTest`.
