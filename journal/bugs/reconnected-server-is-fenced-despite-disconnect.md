# A reconnected server is fenced although it has sent DISC (open)

- **Found by** a model tester of the unreleased fixes, with `reconnected_client_is_fenced_despite_disc`.
- **Symptom.** A server on `@EPOCH` reconnects, does not write that disk again, and exits with `DISC`. After it has run on a second host, it gets `EPERM` on the first.
- **Cause.** Only a `DISC` on the connection of the last write removes a writer's entry.
- **Why no fix is safe.** The nodes see the same requests from the same identities in these two histories, because NBD's handshake has no client ID:

  | The nodes see | Harmless | Corrupting |
  |---|---|---|
  | Host A writes, and loses its connection | The server | The server, which is then paused |
  | Host A opens the export, reads and sends `DISC` | The server exits | `qemu-img info` |
  | Host B writes and sends `DISC` | The server | Its successor |
  | Host A writes | A new start | The paused server, from its outdated cache |

  A rule that admits the last write in the first history admits it in the second. So it stays refused. A tool with another address or certificate is already told apart.
- **Rejected.** Counting the `DISC` if that host has written another disk of the server since. `qemu-img convert` from one disk to the other does the same. Counting it after a long connection or many reads: so does a backup tool.
- **Cost.** One `attachment clear`; the status names the host. An instance number avoids it.
- **Tests.** `ReplacedServerTest.disconnectOfAToolDoesNotAdmitTheReplacedServerOfItsHost` passes, and `admitsAServerThatSentDisconnectOnAConnectionWithoutWrites` is expected to fail. Both send the same requests.
