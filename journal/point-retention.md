# What a point remembers, and what thinning spares

Model testers of 0.4.0 found 22 bugs in recovery points. Most had one cause: a past fact was computed again from the present spec, or lived in one node's memory.

## Retention

Each scheduled point now stores its granted `keep`. Every new layout can raise it, and only a change by applies can lower it: a `ChangeSpec` in the active region, or a delta within one
group on the standby. A stand-down, a takeover and a new group of the name are neither. The newest point has the longest `keep`, until its successor shows which entries retain it.

| Option | Why not |
|---|---|
| A longer list of former schedules | Any bound fails open, and the list cannot tell an apply from a stand-down |
| The reductions in the mirrored layout | A standby can skip any number of layouts, so the list has no bound |

The price is that a point copied after a reduction, and a standby that missed one in a reseed, keep the longer retention. Removing an entry counts as no reduction, like removing the schedule.

The list of former schedules remains for the points that are taken within 24 hours after a change. I had dropped it, and the fault simulation showed that a shorter `keep` then acted at once on new points.

One field of the clock's entry enables all state that feature level 2 derives for points. The upgrade keeps the expiry that 0.4.0 had announced, because a point's own spec would undo an intended reduction.

## Thinning

Nothing shows when an overwrite began, so only no thinning at all protects every clean point. The rule spares the last 24 hours, and both ends of each earlier day and epoch.
Sparing only a day's first point was a wrong first guess: hourly points expire before the daily one, so the day would later vanish whole.
Thinning only what is older than two rewrites of the disks covers any overwrite in one pass, but a large, thin disk would then never be thinned.

A resync counts the lower bound that [the first design](recovery-points.md) rejected. A refusal before the point of no return is better than a standby that is full after it.

## A restore on full volumes

Removing the overwritten points at once would let a stolen token restore the oldest point and so remove the clean one. Nothing is removed instead. The restore takes a snapshot that equals the point, and the standby
builds it on its own copy, without data. While the abandoned points are large, the group may use the space down to 1/16 of a reserve.

## Readers

A claim is logged for each reader, and lasts 6 hours on the retention clock. It is renewed in the log after 3. Only `NBD_CMD_DISC` ends one, because any other end may precede a reconnection.
HTTP downloads share one claim that nothing ends, because an export has a gap between its disks. So do the readers beyond the 16th.

## The peer's points

An exchange of complete lists needs a tombstone for every point that one region removed on purpose, and 0.4.0 has none. The standby instead reports whether it stores the point of its newest snapshot, and a peer that has lost
state is offered every point again. It answers those that it has without a transfer. A copy that was deleted there on purpose then returns, and so does a `local_only` point of 0.4.0.
