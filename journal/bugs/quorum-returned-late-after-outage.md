# The quorum returned 98 s after a network outage had ended

- **Found by** the independent, model-run test of the operator's tools.
- **Symptom.** After two minutes of dropped packets inside a region, the members stayed `electing`, and takeovers failed.
- **Cause.** ZooKeeper's election connections have no timeout, so the votes waited for TCP's next retransmission.
- **Fix.** An election closes its connections every 5 s for as long as it lasts, and dials again. `TCP_USER_TIMEOUT` was not used: the JDK has no such option, and ZooKeeper's socket factory does not cover TLS.
- **Cost.** A member without a quorum makes one more handshake with each other member every 5 s.
- **Test.** `ElectionConnectionTest`.
