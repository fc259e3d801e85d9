# `attachment clear` admitted a stale guest that was still connected

- **Found by** a model tester of 0.4.0, with `clear_admits_reconnected_client`.
- **Symptom.** The guest reconnected and got `EPERM`. After the clear that the error advised, its next write replaced the survivor's block.
- **Cause.** The refusal was a flag of the group. The clear found the open connection, and kept it as a current one.
- **Fix.** The clear is refused while a client that it would admit is connected: on its first connection or a later one, and also with `@EPOCH` after a recovery with data loss. A connection that attached while its writes were refused carries that mark, and never writes.
- **Rejected.** Refusing while any node is silent. A recovery with data loss always has silent nodes, so the clear names them and proceeds. Their marked connections cannot write, but such a client can once it reconnects.
- **Cost.** A new guest that got `EPERM` must be restarted. TCP keepalive needs two hours to close a dead host's connection, so the clear gained `--force`.
- **Tests.** `StaleClientsTest`. Its cases that expected the same connection to write after a clear now expect the refusal.
