# Stopping 1,024 servers stalled their host

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** The node missed heartbeats, and the release fenced the servers without waiting.
- **Cause.** Each server scanned `/proc` on a thread of its own, and each finished driver call rebuilt and sent a report of all servers.
- **Fix.** Concurrent calls share a scan (`ProcessScanner`), adoption and listing use one, and calls that end together share a report.
- **Test.** `ProcessDriverTest.sharesScansAmongServersThatStopTogether`.
