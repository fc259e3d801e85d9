# A dead client's write replaced a newer one on the same node

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** qemu-io sent a write during a 14 s outage and was killed. Its successor wrote the same block through the same node. The
  kernel then retransmitted the old write, which replaced the acknowledged one.
- **Cause.** `WriteBarrier` ordered only the bytes that had reached the node. Older connections stayed writable for the sake of `CAN_MULTI_CONN`.
- **Fix.** `ConnectionOrder` revokes an older connection at its next write once a newer one has had a write acknowledged. While the newer
  write is unanswered the older one waits, so a refused write revokes nobody. The barrier and its timer are gone, and so is the history
  checker's excuse for this case.
- **Rejected.** Refusing only overlapping writes needs an unbounded record of ranges, and would fail multi-connection clients rarely instead of at once.
- **Cost.** Live disks lack `CAN_MULTI_CONN`, so `nbdcopy` uses one connection for them. A client that writes one disk over several
  connections loses the older ones.
- **Also fixed.** The barrier counted a reader's queued requests, so a running `nbdcopy` blocked every newer connection's writes.
- **Tests.** `AbandonedConnectionTest`, `GatewayTest.rejectsAnOlderHandlesWriteThatFollowsANewerHandlesWrite`.
