# Restores, drills and deletion

## Problem

A backup must become a writable group in seconds whatever its size. A drill needs the same from a standby's snapshot. A
backup outlives its group, and group IDs derive from names.

## Restore as a group

| Option | Why it was or was not chosen |
|---|---|
| Copy, then open | Time follows size. Not built |
| Share files by hard links | Each replica would have to clone at the same point of another group's log, on the same nodes, and base files change in place. Not built |
| A branch in the origin's log, with an alias | Constant time, but the new group could never have its own custody or placement. Not built |
| A new group that reads through to the backup | Independent of storage and replication. Chosen |

The clone's own layers tell which blocks it holds: whatever was written since its empty base layer, zeroes included. No
second index exists that could disagree after a crash. Only uncommitted writes and copies need claims, which are volatile
because a new primary has no uncommitted entries.

A read that lies wholly in a gap is forwarded and stores nothing, so a drill costs little more than what it writes. A read
that mixes gaps with written blocks fills the gaps first. Merging two reads instead could return half of a concurrent write.

The first design claimed a gap while its blocks were being fetched. The background copy would then have held terabytes
of a sparse disk against writes, so the claim is now taken when the reply arrives, for the range that is still a gap.

The origin drives the creation. If the clone had pinned the backup, a delayed copy of that request could have pinned it
again after its release.

A drill is the same clone without the background copy, and it never contacts the peer: a standby entry without a snapshot
there would make `takeover --all` report a refusal in a real disaster.

## Restore in place

One log entry keeps the head as a backup and opens a new head on the restored backup's layer. The mirror then needs the
difference between two layers of which neither is the other's ancestor, so storage answers for any pair. The entry raises the
epoch. That ends old attachments and `protected` through the rules that a takeover already has.

## Copy to the other region

The survivor has dropped the fork by then, so the copy is the difference from a snapshot that both regions still retain: the
blocks that either side changed since the fork. Sending the fork first and the backup on top would reproduce the changed ranges exactly,
but sends twice each block that both sides changed. The copy therefore lists a superset of the original's changed ranges.

## Deletion

Removing the placement would lose the backups, and would let a delayed message create the group again. A deletion is
instead an erasure and a release in one entry. The peer commits it only as a standby, like any delta, and either region can
create the name again by the rules of a handover. The cost is a few kilobytes for each name ever used.

## The background copy

Timing the commands at 4,000 groups showed one gap: 14 s after a restore, a clone of 512 MiB was still being copied, 1 MiB
and three commits at a time. While the origin has no holes, 16 ranges are now copied at once. In three runs on a cluster
with one group, at a load average of 30, the clone was copied and mirrored 5.5 to 7.3 s after the restore.
