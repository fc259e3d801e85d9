# One failed write failed other writes and closed other connections

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** A partial write of a lost block gave `EIO` to all writes behind it. A write on `GROUP/DISK@EPOCH` to a managed server's disk
  closed the tools' connections on that node.
- **Cause.** A node's connections share a session, which an error ends. The gateway reported that error for every cancelled write, and could
  not tell a replaced session from a server that does not own the disk.
- **Fix.** Cancelled writes are resent, in order, in the next session. After `ENOSPC` that holds for trims and zeroes; resending data would
  cost one session for each write. The new error `NOT_OWNER` revokes only its own connection.
- **Rejected.** Separate sessions for tools and servers would give a guest `ESHUTDOWN` after any tool's write.
- **Tests.** `GatewayTest`: `failsOnlyTheWriteToADamagedBlockAndKeepsTheOrderOfTheOthers`, `appliesZeroesThatFollowAWriteWithoutSpace`,
  `revokesOnlyTheHandleOfAServerThatDoesNotOwnTheDisk`.
