# One node that lost large packets on the link held writes without end

- **Found by** an independent, model-run test of the core.
- **Showed** as `held` for every group that this node led, in either region, while the other nodes had a good link.
- **Cause.** Heartbeats and custody messages are small, so the node counted as having the link, and no handover started.
- **Fix.** After a bulk connection has stalled, the next bulk handshakes are padded beyond a jumbo frame. While they fail, the sender reports that node to the peer, which moves its primary role
  to another replica. If a second replica stalls too, the sender moves its own. Neither role returns to a node that is known to stall.
- **Rejected.** Closing the control connection, as inside a region: on a whole link with that fault, `auto_takeover` would split the groups.
- **Cost.** One wire field. The mirror stops for about 20 s, or 40 s if the sender is at fault. A whole link with that fault causes a few handovers before the roles settle. The node stays ready.
- **Tests.** `PartialLinkFaultTest`: `staysMirroredWhenOneNodeLosesLargePackets`, `stopsHandingOverWhenTheWholeLinkLosesLargePackets`.
  `TransportFaultTest.redialsOnlyTheBulkConnectionThatDiedSilentlyOnTheLink`.
