# A replaced external server overwrote its successor's writes

- **Found by** a model tester of 0.4.0, with `replaced_server_overwrites_successor`.
- **Symptom.** A paused server on `GROUP/DISK@EPOCH` resumed, got one `ESHUTDOWN`, reconnected and wrote.
- **Cause.** Only connections were fenced, and each reconnect was the newest.
- **Fix.** The log records the address and certificate of each disk's writer, and fences it once another identity writes. For one identity, a gateway remembers a fenced write for 30 s. If that client returns and writes while the connection that fenced it is still open, the identity is fenced, except for that writer's connection.
- **Rejected.** Refusing the second server while the first is connected. A client that leaves a dead path has an open connection too, so it could not reconnect for two hours. The first version accepted any open writer as evidence, which the history checker's single client, with its abandoned connections, would have met in every round.
- **Cost.** One log entry at each connection's first write. A server that died without `DISC` needs a clear, or an instance number, before it starts on that host again after another has written. So does one client whose address alternates, or that has a late write and a second half-open connection within 30 s.
- **Open.** Let two servers share an address and a certificate, and let the first lose its connection before it notices the second. The nodes then see three connections from one identity, each of which writes after the previous one. One client that reconnects twice produces the same bytes, because NBD's handshake has no client ID. So no rule can refuse the one and admit the other. An instance number separates them.
- **Tests.** `ReplacedServerTest`, which has the open case as an expected failure. The random simulations use no IP addresses, so they do not cover this.
