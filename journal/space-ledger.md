# One space ledger for each node

## Problem

A node counted its claims on space in four places: resyncs, rebuilds, the lock on the reserve, and discardable branches. Resyncs did not see rebuilds, so
both could be accepted for the same free bytes. Branches and second copies grew into a rebuild's space. Recovery points needed the same answers.

## Decision

`SpaceLedger` holds every claim by purpose and group. `ShardSpace` maintains a shard's entries, and a primary asks `GroupSpace`.

| Choice | Alternative | Reason |
|---|---|---|
| A resync yields to rebuilds, but not the reverse | First come, first served | A cut stalls a resync, with its reservation, for any time. A group with one copy would wait for the link |
| A shortage subtracts this node's reservations from this node's space only | From the fullest replica's space, as before | A rebuild of 40 TB on a node with room for it would thin the points of groups that share any fuller node |
| Growth assumes that every replica has this node's resyncs | Send reservations in heartbeats | An error only delays optional data, or lets it grow until that replica reports a shortage |
| Writes take no reservation | Subtract reservations from what writers see | Production would get `ENOSPC` on a volume with free space |

The alternatives were reasoned about, not built.

## A wrong guess

A review expected about 500 lines fewer. The count stayed about the same. The duplicated counters were under 100 lines. The rest of those
classes is not accounting: agreement among three nodes (`SpaceReservations`), the scan of `FreeingDeltas`, and the measurement of the volume.

No ledger ends `UnalignedTrimTest`'s failure. Its trims store twice the blocks that they zero, on a volume without space. That needs
[a stored form of a partly zeroed block](bugs/unaligned-trims-halt-full-node.md).
