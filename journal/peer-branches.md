# Peer branches

At the link's limit a resync still waits for all the survivor's changes, although the link was idle while the operator decided.
Each side now mirrors into a branch from the heal, and the seal adopts it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a delta names its target | It does not: the receiver's custody, in log order, selects the disks or the branch. A transfer therefore runs on through the seal | A flag, which restarts the transfer and resends its window |
| Where the sender keeps branch snapshots | In its ordinary chain, pruned between the fork and the acknowledged one | A second chain, with a second set of retention rules |
| When adoption is decided | Once, at the point of no return, if the fresh answer lists the branch's snapshot | "A child of the newest listed snapshot". The model showed that this adopts a history that the peer has abandoned |
| How a copy is negotiated | In the custody reports, which are already resent and ordered | The two messages, timer and transfer loop that `backup copy` had |
| Who computes a copy's `differing_bytes` | Each region, from its own fork | Waiting for the original's comparison, which takes 5% of the time during a resync |
| The base of a reseed's copy | The empty snapshot | A shared one: a reseed is the remedy for shared snapshots that differ |
| The branch of a peer that is only silent | Becomes a backup on request | One at every cut, which a flapping link multiplies |

## Which directions

12 groups, 400 MB on each side, 400 Mb/s, 40 ms, a decision delay of 14 s, 3+3 nodes. One run each, at a load average of 200, so the
times are rough. Space and written bytes are what all six nodes added from the heal until protection and the copies were complete;
written bytes count all write calls, to sockets too.

| Branches | Last group | Backups in both regions | Link | Space | Written |
|---|---|---|---|---|---|
| **Both directions** | 1.4 s | 2.0 s | 802 MB | 2,449 MiB | 3,449 MB |
| The higher epoch's only | 0.9 s | 10.2 s | 803 MB | 2,474 MiB | 3,491 MB |
| None, and no copies | 9.0 s | Never | 401 MB | 1,321 MiB | 1,894 MB |

The devices wrote 2.4, 2.4 and 1.4 GiB. One direction saves nothing in the end, because the second copy moves the same bytes later. It also
leaves one side's writes in one region, and gives no gain if the operator keeps the other side. It is the commit "Mirror only the higher
epoch's side of a split". None is `split_mirroring: false`.

## 600 groups

```sh
./custody bench storm --groups 600 --disks-per-group 1 --mirrored-bytes 30MB --survivor-bytes 750MB --loser-bytes 150MB \
    --write-rate 500KB --loser-write-interval 1s --link-rate 400mbit --rtt 40ms --decision-delay DELAY
```

Measured on a quiet machine with data in memory. The link limit is 15.1 s. Times are seconds from the command.

| Delay | Stand-down | Mean | Last | MB from the survivor |
|---|---|---|---|---|
| 0, `--no-split-mirroring` | 0.61, 0.48, 0.47 | 2.16, 2.09, 2.05 | 15.72, 15.74, 15.63 | 763 |
| 0 | 0.51, 0.46, 0.49 | 2.09, 2.14, 2.14 | 15.71, 15.61, 15.72 | 764 |
| 7.5 s | 0.45, 0.41 | 1.42, 1.30 | 9.88, 9.47 | 764 |
| 20 s, `--survivor north` | 0.39 | 0.40 | 0.45 | 768 |

After the long delay, the last backup was in both regions at 3.8 s. At a delay of 0, writers' p99 was 23 to 37 ms, against 18 to 26 ms.

## Writers' latency while branches flow

From the heal to the command, writers' p99 was 36, 37 and 49 ms, against 10.5, 7.2 and 11.7 ms without branches. The data was on tmpfs,
so no disk is the cause. One further pair, with `--survivor-bytes 600MB --write-rate 3MB --survivor north --decision-delay 12s`
and no writers on the losing side, gave the p99 of each second:

| | Whole delay, ms | Each second after the heal, ms |
|---|---|---|
| Branches | 20.7 | 58, 9, 9, 7, 11, 11, 8, 6, 5, 5, 6, 4 |
| None | 7.0 | 11, 9, 4, 3, 6, 3, 4, 3, 2, 4, 4, 5 |

Most of the miss is in the first second, when 1,200 branches start. The later seconds' median is 7 ms against 4, so spreading the starts
would probably not reach the target of 25% by itself. That was not tried, and the first second was not profiled.

## What went wrong

- The first version paused branches only while resync chunks arrived. With a delay of 0, the stand-down of 600 groups (3 GB) then took
  2.5 to 5.5 s instead of 0.6 s. Branches now pause from the first check, and copies are offered after the last seal. The two changes
  were not measured apart.
- A running release took "standby, and no longer at the fork" for a handover. An adopted delta can complete right after the seal, so
  the simulator saw `done` for a release whose writes were in the backup. The release now fails before the seal.
- A delayed duplicate of a sealed history's delta completed in the next split's branch, and became a backup. A delta of an earlier
  epoch may now continue, but not begin.
- Without a common snapshot, a copy waited forever for a base. It now starts from the empty one.

## Limits

- The space check counts the branches on the primary's node as free. In a region of more than three nodes a follower may hold fewer,
  and the resync then stalls until space is freed, instead of being refused.
- A complete second copy is a backup, and is not discarded for space.
