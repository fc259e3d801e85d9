# The peer's own queries counted as contact (R6)

- **Found by** independent, model-run tests of lag and status, and of suspected faults of the core.
- **Showed** as writes held for good on a one-way link, an `auto_takeover` that never fired against a primary without followers, and a dead standby
  that kept returning to `protected`.
- **Cause.** `GroupMirror` recorded contact for any report. A primary without a quorum, or behind a one-way link, answers nothing but still asks.
- **Fix.** Only a `CustodyAnswer` is contact. A query teaches the peer's node, and makes this side ask in return unless it has a recent answer. An idle group
  also asks when fewer than two of the peer's replicas are reachable, and a primary announces the loss of its last follower.
- **What the fix would have broken.** A standby primary that only receives nothing over the link would have taken over, although two of its replicas hear the
  peer. The answer to a repeated query therefore goes to the followers too, which forward it. See `node-without-link-leads-groups.md`.
- **Cost.** Contact after a heal or a failover takes one more round trip.
- **Tests.** `PartialLinkFaultTest`: `endsEnforcementWhenOnlyThePeersQueriesArrive`, `leavesProtectionWhenTheIdleStandbyLosesItsQuorum`,
  `takesOverFromAPrimaryWithoutQuorum`.
- **Changed test.** `ProtectionContinuityTest.claimsNoProtectionAfterFailoverWithoutContact` asked random nodes, and with the new random sequence tried the
  crashed one for 8 s, past the 4 s that it asserts about. It now asks a live node.
