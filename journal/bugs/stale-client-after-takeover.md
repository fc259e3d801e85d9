# A stale client overwrote the survivor's data after `release` and `takeover`

- **Found by** a model-run review, with `qemu-io` and `reconnect-delay` on a local cluster: 3 of 3 groups on `GROUP/DISK` lost a block, and one with `@1` did not.
- **Symptom.** The client stayed attached in north through a stand-down. After `release` in south and `takeover` in north, its second write replaced
  south's acknowledged block, which no backup held.
- **Cause.** The [list of clients without an epoch](stale-guest-without-epoch.md) was consulted by commands, one at a time, and never by a write. A takeover must not wait,
  so it only named the client. Automatic takeovers, reseeds and forced restores had the same gap.

## The rule

An entry is stale once the region serves other content than its client attached to. While one is stale, the primary refuses every write through `GROUP/DISK`.
`PrimaryContext.propose` logs `MarkWritersStale` before any entry that replaces the content, so no command has to remember it.

| Option | Result |
|---|---|
| Refuse the takeover | A disaster would wait for an operator, and an automatic takeover has none |
| Store the epoch of the attach in each entry | Needs no log command, but a release that is taken back replaces nothing and would refuse writes. Stored entries have no epoch |
| Mark the entries while applying `TakeOver` | A replica that replays an entry of 0.3.0 would differ from one whose checkpoint includes it |
| Refuse the attach, or export it read-only | Reading is harmless, and QEMU opens for writing even to read |
| Fix the right to write at the attach | Simpler, but a guest that was paused by `EPERM` could not continue after the clear |
| Check at the write | Chosen. It costs three comparisons |

An earlier fix had rejected this rule because it refuses new clients too. That is a delay, `@EPOCH` avoids it, and the alternative was lost data.

## Decisions

- **Planned commands still refuse.** Deleting `clients_attached` would remove code, but a failover would then stop the servers and leave their successors unable to write.
- **Their `--force` still clears,** because that is its documented purpose. On a restore it also overrides open connections, whose clients are evidently running, so those now keep their entries.
- **A clear keeps the entries of open connections.** The first design removed all entries, as `--force` did. A guest that starts, gets `EPERM` and is then let in by the
  clear would have been unknown at the next failback. The primary therefore asks the gateways, and keeps every current entry if one does not answer.
- **A refused write must not open a session,** which would make other gateways' attachments stale. But a gateway must still replace a session in which such a write
  failed, or a delayed copy could succeed after the clear. Allowing any session of the last writing gateway did both, so `OpenWriter` now says which case it is.
- **The refusal covers the group,** not one disk. Stored entries name their disk only in text, and a stale server usually has several.
- **An owned disk accepts no other writer.** `GROUP/DISK` had been exempt, as the name for tools.

## Instance numbers for external servers

| Option | Result |
|---|---|
| A UUID, and the first attach owns the disk | A crashed server's successor needs a clear, after which the old one can reconnect first |
| A UUID, and the newest attach owns the disk | Needs an unbounded list of fenced IDs, and a managed instance that lost its driver could claim the disk |
| A number, and the highest owns the disk | Chosen: one number for each disk, and no operator |

The claim is logged at the attach, which is answered only after it commits. Claiming at the first write would let the new instance cache blocks that the old one then changes.
`NBD_OPT_INFO` claims nothing.

## Faults of the first version

A model-run review found these on a local cluster, besides the [lost entries of a replaced region](stale-client-after-region-replacement.md).

- **A stale client stopped the server that had replaced it.** An older connection's write waits for the unanswered writes of a newer one on its node.
  A reconnected client with 8 refused writes in flight always had some, so the server on `@EPOCH` got no answer in 15 s. With that client on another
  node, it completed 513 writes in 5 s. Writes now queue behind a waiting one.
- **An instance number outlived a managed server.** Once the `driver` was removed, names without a number still got `ESHUTDOWN`. One map had held both the
  owner and the highest number; there are now two.

## Entries of 0.3.0

If 0.3.0 replaced the content under a client, its entry cannot be told from those of the clients that the upgrade disconnects. The first version therefore marked none,
which let that client write. Now all count as stale, unless the group is at epoch 1 or 2: a region needs a second epoch of its own to replace content that it has served.
The first attach under 0.4.0 logs that decision, so replicas agree whichever entries their checkpoints include. The cost is one `attachment clear`.

## Tests

`StaleClientsTest` has one case for each way to replace the content. `StaleClient` is the simulator's oracle under random operations and faults, and the history checker reports
`NO_STALE_WRITE`. The planted bugs are `stale-client-may-write` and `takeover-marks-no-client-stale`.

The commit that first checked creations had made the simulator and the checker force every clone and drill, so that neither reached that guard. Both now send them unforced again,
keep a client attached across the deletion, and require the refusal. Directed tests of other features still force theirs.

Five directed tests wrote to `GROUP/DISK` after a replacement while their own earlier connection was open, which is now refused. `BranchSpaceTest`, `LostBackupBlockTest`, `PeerBranchTest` and
`SecondSplitTest` close that connection, and `RestoreTest` clears it. None of their assertions changed.

`CrashedResyncIT` and `FlappingLinkIT` kill gateways under writers on `GROUP/DISK` and then fail back, so they now clear the entries before they write again.
`FlappingLinkIT` leaves those events out of its list of issued epochs, as it does stand-downs.

At first the simulator's stale write occurred in only 11 of 150 seeds, because random steps seldom fail back while one client lives. The client now attaches
before the first stand-down, and half of the seeds begin with a takeover. That gives 108 of about 180 runs, and a refused reuse of a name in 26.

`StaleClient` at first sent `DISC` on its old connection while its reconnected ones had writes in flight. In one of the operations scenario's seeds, three of them then succeeded, as they may
once the entry is gone, and fenced the workload's older connection on that node. It now awaits their answers first, so they must fail too. No assertion changed.
