# The witness stopped for an unreadable record, a full disk or an invalid region name

- **Found by** model testers, by reading. Unit tests reproduced each.
- **Causes.** The start caught only a decoding error. A failed write, and the `IllegalArgumentException` of the name's check, reached the handler that halts the process.
- **Effect.** A restarted witness grants nothing until both regions answer, so a full disk at a revocation prevented the takeover that it was for.
- **Fix.** An unreadable record counts as empty, and a failed write is logged. Both equal an old disk, which every start allows for. The name closes only its connection.
- **Cost.** After a failed write, a restart and a `witness reset`, the witness knows only the running region's copy, as with a wiped disk.
- **Tests.** `WitnessServerTest.servesWithARecordThatItCanNeitherReadNorReplace` and `closesTheConnectionOfARequestWithAnInvalidRegionName`.
