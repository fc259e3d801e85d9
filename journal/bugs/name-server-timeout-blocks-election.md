# Name servers that did not answer blocked ZooKeeper's election

- **Found by** an independent, model-run test of the core: with queries dropped, the loss of the ZooKeeper leader's node stalled all writes for 21 to 41 s,
  and `auto_takeover` split groups.
- **Cause.** The fix of R9 covered lookups that fail at once. The JDK refreshes a stale address on the caller's thread, and falls back to it only
  after the resolver's timeout. The election's threads, `RecoveryPort` and `Routes` all look names up.
- **Fix.** `BackgroundResolver` is the JDK's resolver. It repeats a lookup on a thread of its own, and waits 50 ms for it.
- **A gap in that fix,** found by the next tester: ZooKeeper's client makes a reverse lookup for SASL at each connection attempt, which stalled writes
  for 46 to 62 s even with no host name configured. Nothing needs the result, so the resolver now makes none.
- **Cost.** With a name server slower than that, a changed address takes effect one refresh, or 30 s, later. A name's first lookup still blocks.
- **Test.** `BackgroundResolverTest`.
