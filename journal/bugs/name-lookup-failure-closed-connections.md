# A failed name lookup closed healthy connections

- **Found by** two independent, model-run tests: of public bug reports, and of the code against its dependencies' documentation.
- **Symptom.** During an outage of the name servers all I/O stopped, and `auto_takeover` split groups.
- **Cause.** `Routes` left out a node whose lookup failed, which closed its connections. `RecoveryPort` and `MemberSelector` also looked names up at each use.
- **Fix.** `Node.run` sets the JDK's `networkaddress.cache.stale.ttl`, so every lookup in the process falls back to the name's last addresses.
- **Cost.** A name that was deleted keeps its address until the node restarts; the handshake refuses any other node there. A JVM whose address cache is turned off has no fallback.
- **Test.** `NodeProcessTest.keepsTheLastAddressOfANameWhoseLookupFails`.
- **Related suspicions, by reading only.** A node whose own name does not resolve exits with a message that names the key. Others' names are retried every 30 s.
  ZooKeeper looks a member's name up again before each election dial (`QuorumCnxManager.connectOne`), so it follows a changed address.
