# The regions did not reconnect at a round trip of 2 s

- **Found by** an independent, model-run test of backups.
- **Showed** as `peer_unreachable` for good after a cut of 5 s.
- **Cause.** One timeout of 3 s covered the TCP connect, the TLS handshake and the transport's handshake: two or three round trips.
- **Fix.** The timeout is 5 s, and starts again when the TLS handshake ends.
- **Rejected.** One timeout for all three: dial attempts overlap during a cut, so the open sockets grow with it.
- **Cost.** Up to 10 attempts per connection are open during a silent cut, instead of 6. Heartbeats time out after 3 s, so 2 s is the documented maximum.
- **Tests.** `HandshakeTimeoutTest`.
