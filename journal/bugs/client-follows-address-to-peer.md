# A guest followed its address to the other region, and wrote onto older content

- **Found by** a model tester of 0.4.0, with `client_follows_address_to_other_region`.
- **Symptom.** After a takeover, south had a block of north's guest without an earlier, acknowledged one.
- **Cause.** The entries of `GROUP/DISK` were state of one region.
- **Fix.** Each report names them, and the standby logs that. A takeover from anything but a release's final snapshot makes them stale. They end with a clear, or when the peer lists none, unless the peer has lost data.
- **Rejected.** Matching the clients' addresses, because each region may have its own proxy. Reporting each attach at once, which would leave an entry whenever a cut followed a tool's exit by less than a round trip.
- **Wrong guess.** The first version reported every entry. A finished fio or `nbdfuse`, which send no `DISC`, then blocked the other region for good. A closed connection is now reported only until its writes are mirrored. Its client then finds all that it wrote, as after a planned failover.
- **Adapted scripts.** `stale_client_after_manual_failback` and `stale_guest_writes_after_failback` write south's block through `g/d@2` instead of `g/d`, because north's guest is attached. South cannot tell that write from this bug's.
- **Cost.** After such a takeover, `GROUP/DISK` needs a clear if the peer had a connected client. Managed servers and `@EPOCH` need none.
- **Open.** A client that attaches after the last report. South's state is then the same as if it had never attached, and its reconnect is the same as a new tool's attach. The only rule that refuses it refuses `GROUP/DISK` after every unplanned takeover, for every group. That was not chosen, because it stops the first tool of each recovery for a client that most groups never had.
- **Tests.** `StaleClientsTest.clientOfThePeerCannotWriteAfterATakeoverUntilAClear`, `managedServersAndNewEpochsNeedNoCommandAfterATakeover`, and an expected failure for the open case. `FioVerifyIT` and `WitnessIT` now write with `@EPOCH` in south.
