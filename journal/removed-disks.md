# Removing disks, and creating them from backups

## Problem

An operator's trial of 0.3.0 could retire no disk or server, and a clone was always a whole group. A disk's number is part of its
block addresses, in every layer, delta and backup of both regions, so a removal must not renumber anything.

## The removed disk's number

| Option | Result |
|---|---|
| A tombstone, and a new number for a later disk | Comparisons, incremental exports and forks pair disks by name and number, and would need a third identity. A disk that is replaced daily exhausts the 4,096 numbers in 11 years. Not built |
| Reuse any free number | Every fork would count as renumbered. Not built |
| The name keeps its number, and the removal erases its blocks | Chosen. The erasure is one zero range, so the mirror, branches, restores and increments needed no change |

The first clone of a group with a removed disk would have hung: its background copy split an empty disk into zero ranges, and waited for their callbacks.

## The backup

A deleted group's backup stays in one region, and counts toward the 200 backups. A removal's is a recovery point instead, which
the mirror brings to the standby at no cost and which `--at` finds. It pins the other disks' overwritten blocks for 24 hours too.
The point and the erasure are two adjacent entries. If only the first commits, a retry leaves one spare point.

## Former clients

A connection is fenced by the log index of the removal. A client that reconnects is the harder case, because a later disk of the same name has the
same export name, also with `@EPOCH`. Raising the epoch would fence it, but would also change the survivor of a split and refuse every queued job
of the group. Reusing the name therefore needs `--force`, as for a deleted group. A managed instance has its ID in its export name, and needs none.

## Stopping servers

Erasing first would make a server that loses one disk flush into errors, or wait in QEMU's reconnection until it is killed. The existing stop covers
a whole group. So the primary omits the affected servers from its plan for 15 s after each request, and answers `stopping` until they have gone.
Nothing is logged until the last request, which repeats the check of the peer. A durable job would finish without its client, but an apply
is no job, and a removal that happens minutes after its command was interrupted is worse than none. The API at first repeated the request itself for 10 s, and so removed a disk 4 s after Ctrl-C; only the client repeats it now.

## `from`

It is the [clone](clones.md) of a group, with a list of origins that each map one disk. Gaps are the blocks unchanged since a snapshot that the apply takes,
so an earlier erasure of the same number does not count as a write.

A clone's origin drives its creation, so that a delayed request cannot retain a backup forever. Here the target must decide, because it checks the spec.
The source therefore asks every 10 s whether a retention is still in use. Its ID belongs to one attempt of one primary, which makes a denial final.

The group's mirror waits for the copy, as a clone's does. Mirroring the other disks meanwhile needs snapshots whose layout omits the incomplete
disk, and an erasure of its blocks at a takeover. That was not built, so an existing group loses its RPO for the copy's duration, and `strict` refuses it.
