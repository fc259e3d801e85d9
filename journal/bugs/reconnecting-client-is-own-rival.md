# A client is fenced as its own rival after two path faults (open)

- **Found by** a model tester, with `reconnecting_client_is_own_rival`. It loses no data.
- **Symptom.** A delayed write arrived on the client's first connection, and its second became half-open. Every later connection got `EPERM` until a clear.
- **Cause.** The gateway records the refused write before it has read the FIN behind it, and `WriterRegistration.findRival` takes the half-open connection for a successor.
- **Not built.** Waiting for a FIN before recording the write would open a window in which a replaced server of the same host can return. It was found too late to test that.
- **Test.** `ReplacedServerTest.oneServerReconnectsAfterALateWriteAndAHalfOpenConnection`, expected to fail.
