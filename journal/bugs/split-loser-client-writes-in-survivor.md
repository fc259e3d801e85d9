# A client of the side that stood down writes onto the survivor's disk (open)

- **Found by** a model tester of the unreleased fixes, with `split_loser_client_follows_address`.
- **Trigger.** Cut the link, take over in south, and write `g/d` there, keeping the connection. Write the same block in north with `@1`, and take over there too. Heal, wait 10 s, stand south down, and wait until the group is protected. The client's write fails. Reconnect it to `g/d` in north, as a shared address would, and repeat the write.
- **Symptom.** It replaces north's acknowledged block. With `@2` it is refused.
- **Cause.** `PeerClients.handleReport` records the peer's clients only in a standby.
- **Rejected.** Making them stale in the survivor, as a takeover does. A stale entry refuses every client of `GROUP/DISK`, so the survivor's own guests would fail at the stand-down.
- **Fix to try.** While both regions are active, record the peer's reported addresses in `ExternalClients`. Once the peer is the standby, list them as fenced, and refuse new connections to `GROUP/DISK` from them until the peer lists none or an operator clears. The scenario tests write both sides from one address without `@EPOCH`, so they will need a clear after their stand-downs.
- **Test.** `StaleClientsTest.clientOfTheSideThatStoodDownCannotWriteInTheSurvivor`, expected to fail.
