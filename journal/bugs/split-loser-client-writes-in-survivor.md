# A client of the side that stood down wrote onto the survivor's disk

- **Found by** a model tester of the unreleased fixes, with `split_loser_client_follows_address`.
- **Symptom.** After a split and its resync, the losing side's client of `g/d` followed its address to the survivor, and replaced an acknowledged block.
- **Cause.** Only a standby recorded its peer's clients.
- **Fix.** A report lists the clients' IP addresses. Each side of a split logs the other's, and fences `GROUP/DISK` for them until the peer has no such entry or an operator clears. An address from which this side has an entry of its own stays admitted, because its client must be able to reconnect.
- **Rejected.** Making them stale in the survivor, as a takeover does. A stale entry refuses every client of `GROUP/DISK`, so the survivor's own guests would fail at the stand-down.
- **Test.** `StaleClientsTest.clientOfTheOtherSideOfASplitCannotWriteUntilAClear`, seen to fail without the fence. Its expected-to-fail predecessor failed in its set-up, and so showed nothing. Three more cases cover the clients that must go on.
- **Regression of the first version.** A tool that sent `DISC` on one side and wrote the other at once could arrive before the report of its `DISC`, which failed two process tests now and then. Each change of the addresses is now reported, and an attach from a fenced address waits up to 3 s for that (`clientThatHasJustSentDisconnectWritesOnTheOtherSideOfASplit`).
- **A second race.** Reporting every connection at once left a tool's host fenced if a cut came between that report and the one of its `DISC`. That probably caused one failure of `SplitBrainReportsIT`, whose trace did not show the step. A split now fences only an address that has had a client for 3 s (`cutJustAfterTheDisconnectOfAToolLeavesNoFence`), so a client that moves sooner is not fenced (`clientCannotMoveToTheOtherSideOfASplitJustAfterItsAttach`, expected to fail).
- **Earlier scripts.** Their clients close without `DISC` too. Of the first 43 scripts of earlier releases' bugs, four failed in their set-up with `EPERM` or a refused write: `empty_selects_unique_backup`, `idle_guest_escapes_restore_check`, `recopied_backup_halts_node` and `selector_misses_backups_in_reseed`. The rest have not been run.
- **Adapted scripts.** Four scripts write both sides through nbdfuse, which sends no `DISC`, and now fail in their set-up: `orphaned_run_corrupts_repeated_result`, `equal_keys_have_no_conflict`, `postgresql_json_null_hides_update` and `undone_restore_has_no_comparison`. Their copies run `attachment clear` before they write south.
- **Considered.** Admitting a host whose client has closed its connection would keep those tools working. A proxy that moves to the other region closes the same way, so safety decided.
- **Cost.** A tool that wrote the losing side without `@EPOCH` and `DISC`, as fio does, cannot write the survivor from that host before `attachment clear`.
- **Not covered.** A client that moves before the link returns, has another source address in the other region, or shares its address with a client of the survivor (`clientOfTheLoserCannotWriteFromASharedOrAnotherAddress`, expected to fail).
