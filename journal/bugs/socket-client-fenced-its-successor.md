# A replaced server on a Unix socket overwrote and fenced its successor

- **Found by** a model tester of the unreleased fixes, with `socket_client_fences_successor`.
- **Symptom.** The replaced server reconnected and wrote, and its successor got `EPERM`.
- **Cause.** A socket's client had no identity, and `ClientFence` takes such a writer for a numbered or managed instance.
- **Fix.** Its identity is `socket of NODE`.
- **Cost.** As for a TCP client: one log entry at a connection's first write, and a clear before a server that died without `DISC` returns to its host. One client that alternates between the socket and TCP counts as two.
- **Test.** `ReplacedServerTest.fencesAReplacedServerOfAUnixSocket`. The random simulations attach through an overload of `Gateway.attachDisk` that gives no identity, because their one client moves between nodes.
