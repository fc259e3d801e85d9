# A managed server read another team's disk

- **Found by** a model tester of 0.4.0, with `managed_server_reads_other_group`.
- **Symptom.** A driver that opened the export in its parameter printed payroll's data into a limited token's log.
- **Cause.** Every managed process got its node's client certificate, which allowed all groups.
- **Fix.** Each node has a CA of its own in `server-tls/`, which only its NBD port trusts, and issues one certificate for each group (`ServerCredentials`). Nodes get no client certificate any more. The instance ID as a secret was rejected: statuses show it, and a server could not read its own backups. The Unix socket is unchanged, because the node writes a machine's export names.
- **Cost.** A process that 0.4.0 started keeps the old certificate until it restarts. A driver that read other groups needs an NBD client certificate.
- **Test.** `StartTlsTest.opensOnlyItsOwnGroupForManagedServer`, `keepsManagedServerCertificateThroughRotationAndRestart`.
