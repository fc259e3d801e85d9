# A `DISC` that preceded an error reply removed a stale client's entry

- **Found by** a model tester of the unreleased fixes, with `disc_before_error_clears_entry`. Release 0.4.0 has it too.
- **Trigger.** A libnbd client writes `g/d` through north-3. Pause that node, and send a write and `DISC`. Cut the link, take over in south, write the same block there, heal, stand north down, release south and take over in north. Resume north-3, which fails the write. Reconnect and repeat it.
- **Symptom.** The repeated write replaced south's acknowledged block.
- **Cause.** `Transmission` judged `DISC` when it decoded it, while the write was outstanding.
- **Fix.** It judges `DISC` once all replies have been sent.
- **Cost.** A client that sends `DISC` and resets the connection before its replies keeps its entry.
- **Test.** `TransmissionTest.keepsAWriterRegisteredIfAnErrorFollowsDisconnect`.
