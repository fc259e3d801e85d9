# A client of a lost region overwrote the survivor's data in the replacement

- **Found by** a model-run review, on a local cluster. North lost all its disks, south took over, and north was replaced at the same addresses.
  After an unforced failover, and after a release and a takeover, the old client of `GROUP/DISK` reconnected and replaced south's acknowledged block.
  With north's disks intact, the failover was refused and the write got `EPERM`.
- **Cause.** The [list of clients](stale-client-after-takeover.md) is in the region's log, and was lost with it. An empty list meant "no clients".

| Option | Result |
|---|---|
| Mirror the list to the peer | It is asynchronous, so the newest attach can still be missing, and it costs a report for each attach |
| Mark only a region that the survivor has seen active | The lost region may have taken over during a cut |
| Mark the groups at `region pair --replace` | Misses a restore from old media |
| Log an entry for unknown clients when the peer's `epochFloor` rises | Chosen. The peer raises it exactly when it finds that this region has lost entries |

The cost is one `attachment clear` after a replacement. Groups whose servers are all managed need none.
An active region [needs more](stale-client-after-old-media.md).

`StaleClientsTest` has a case for each kind of loss.
