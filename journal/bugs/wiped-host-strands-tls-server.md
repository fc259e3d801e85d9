# With TLS, a server could not reconnect after its node's data directory was wiped

- **Found by** a model tester of the unreleased fixes, with `wiped_host_strands_tls_server`. It was a regression from [the certificates for each group](managed-server-reads-other-group.md).
- **Symptom.** The node adopted the server and listed it as running, and refused each of its handshakes.
- **Cause.** The node's own CA and the group's files were in the data directory. A new CA replaced the first, and only a start issued files.
- **Fix.** The server's process record, which outlasts a wipe, holds the CA's certificate. An adoption trusts that CA too, and issues the files again.
- **Rejected.** Deriving the CA from the node's key, which a renewal replaces.
- **Test.** `StartTlsTest.acceptsAdoptedServerAfterDataDirectoryWasWiped`.
- **Cost.** The former CA stays trusted until the node's first start without such a server.
