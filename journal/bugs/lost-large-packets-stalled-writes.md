# A primary that lost large packets stalled writes and was never replaced

- **Found by** an independent, model-run test of public bug reports.
- **Symptom.** With packets above 1,500 bytes dropped at the primary, writes through other nodes got no reply, and the status showed nothing.
- **Cause.** Writes use the bulk connection, and heartbeats use others, whose packets are small.
- **Fix.** Inside a region, a bulk connection that delivers nothing for 15 s closes the control connection too, and the next handshake is padded beyond a jumbo frame.
  The path then stays cut, and the ordinary failover applies. This also ends the 60 s stall of a bulk connection that died silently.
- **Second fix.** Log entries use the control connection, whose own 3 s timeout led to a small handshake. A follower that received no large packets therefore reconnected
  again and again, and stalled its groups' writes for 4 to 20 s each time, without end. A model reproduced this on a local cluster. Inside a region every control handshake is now padded.
- **Not changed.** A whole link with that fault; `one-link-mtu-holds-writes.md` covers one node. Its regions still exchange messages, so it is no split: writes are held at the RPO, the status says so, and `mirror pause` releases them. Cutting it would let `auto_takeover` split groups.
- **Cost.** The stall is 15 s for each of the two other replicas, plus the failover. Congestion that starves one connection for 15 s now costs a reconnection.
  Each control connection inside a region starts with 9 KB.
- **Tests.** `TransportFaultTest`: `redialsWithLargeHandshakeWhenOnlyDataIsLostInsideARegion`, `redialsWithLargeHandshakeAfterAControlConnectionStallsInsideARegion`.
