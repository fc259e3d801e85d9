# A link connection that died silently stalled the mirror for 60 s (S21)

- **Found by** reading the code.
- **Cause.** A bulk connection's own timeout was 60 s, which is the default RPO. Only the loss of the control connection closed it earlier.
- **Fix.** On the link too, a bulk connection that delivers no byte for 15 s is dialed again. The control connection stays, so that this never looks like a cut.
- **Cost.** Congestion that starves one connection for 15 s causes a reconnection, and its uncommitted chunks are sent again.
- **Test.** `TransportFaultTest.redialsOnlyTheBulkConnectionThatDiedSilentlyOnTheLink`.
