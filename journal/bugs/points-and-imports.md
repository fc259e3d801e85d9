# Four bugs in recovery points and imports

Each showed in 2 of 2 runs on real processes, and all are fixed.

| Steps | Cause | Fix |
|---|---|---|
| Schedule 5s/15s and 1d/30d, delete the group, and apply its name again. Its last point is gone within 20 s | The new group's first point counted as the successor, so the old one was not the last of its day | Only a descendant is a successor. That also covers the last point of a side that stood down |
| Pause an import, repeat it with its request ID, and resume the first briefly. 17 to 28 MiB are wrong | The first command reconnected after its fence, and wrote the full export over the increment. The design knew of this race, and wrongly accepted it | An import reads the chain from its newest end, and writes each block once, with its final content |
| Read a point over NBD past its expiry | Only restores and clones counted as uses | A reader holds a lease of 10 s in the primary's memory, which its node renews |
| Lengthen `keep` from 25s to 1h, and remove the schedule at once | No delta had the spec in between, so the standby expired by 25 s | The layout carries the last schedules that were removed |

## Options that were rejected

- **An instance number for each import attempt** fences the first command, but that instance then owns the disk, and `GROUP/DISK` could not write it afterwards.
  Writes that commute need no fence, and an import with increments sends fewer bytes.
- **Logging an hour's retention at each read** survives failovers, but logs entries for every reader, keeps a point for an hour after a short read, and still loses an idle reader's.
- **Asking every gateway before each expiry** costs 4,300 messages a second at 64 nodes and 4,000 groups with a point a minute (calculated).
- **Renewing the lease at every read** also counted a drill's reads, and kept its point after the drill had stopped.
