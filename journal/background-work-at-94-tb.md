# Background work on a node with 94 TB

## The problem

Each background activity had a fixed small pace, which suited a few GB. Measured on 0.3.0: the recount after each start left writers a quarter of their rate,
a seeded standby folded at 6 to 8 MB/s a shard (over a month, extrapolated), and a scrub read 38 MB/s (30 days).

## Changes and results

All runs shared 32 vCPUs and one virtual ext4 disk with other work, at a load average of 38 to 62. "Before" is the previous commit, except where it says 0.3.0:
those figures are from another machine. The dense node's 188 replicas are reflinks of one base, and it ran once.

| Change | Figure | Before | After | Target |
|---|---|---|---|---|
| No recount of large bases at start | Writes just after a start with 93.7 TB, against an empty node's | 0.25 (0.3.0) | 281 against 244 MB/s | 0.8 |
| The scrub follows the stored bytes | MB/s at 93.7 TB | 38 (0.3.0) | 87.5 | 80 |
| A rate for bulk data | Fold of 1.5 GiB beside 500 writes a second, MB/s | 3, 5, 2 | **90, 97, 97** | 100 |
| | That writer's p99, against none | 0.7, 0.9, 1.4 | 1.6, 0.6, 1.4 | 2 |
| Prefetched checksum pages | Scattered folds, cold checksums, blocks a second | 5,079, 5,414, 5,031 | 12,836, 13,829, 14,065 | |
| | The same, cached | 15,758, 17,526, 19,438 | 12,858, 15,813, 16,017 | |

**Recount.** A replica of up to 1 GiB is still recounted at a start, because that reads about 2 MiB. A recount step is now 64 mappings instead of 1,024, because rewrites wait for it.

**Scrub.** A step used to read 1 MiB of every layer and advance by the densest, so a group with 100 recovery points would have reread up to 100 MiB for each MiB of progress.
It now reads the layer that is furthest behind.

**Fold rate.** With pauses as long as the steps, the fold reached 94, 91 and 64 MB/s, with 1.0 to 1.2 times the p99. Halving the pause gave the table's figures. The target is
still missed on this loaded disk, where a step takes about 7 ms. The rate applies only to bulk data, because ordinary writes already pay for their own rewrites.

**Scattered folds into a dense base** were the largest unknown. Each block needs its checksum page first, and those reads ran one after another: a third of the cached rate.
One `fadvise` for each page of a step lets them overlap, and costs about 15% when all are cached. The benchmark's base has a page for each block, but not the other 511 blocks,
and the host may cache the virtual disk. A node whose 94 TB change by 2% a day, all scattered, needs 1,300 blocks a second in each shard (calculated).

## A seeding that folds as it arrives

A staged delta of 20 TiB has 400,000 files, and cost ten times the CPU per GiB. Writing it straight into the base would need its own rule for an abandoned seeding.
Making the staging layer the fold target needs none: copy-outs save the empty parent as zero extents, and dropping the layer applies them. `SeedingFoldTest` leaves under a tenth
of a seeding unfolded. That was not measured at 20 TiB, and a reseed or a group with recovery points still stages the whole delta.

- The first condition was that the delta's base is the initial snapshot. It would almost never have held: a group is mirrored when it is created, and imported afterwards.
  The store now compares the delta's size with the replica's.
- The first rate applied only above 128 MiB of queued input. A small copy-out then waited for the end of the transfer, and kept all later ones from being planned.

## Not built

**One `FairQueue` for the pacers.** It orders the users of a resource whose capacity its caller knows. The pacers decide how much of the disk to leave idle for writers,
each from another signal, so all of that code would stay.

**Writes through a second failure during a rebuild.** A joiner would log new writes before its image is complete, and count as their second copy. The protocol's
invariant is that every in-sync member holds every committed entry, so that any one of them can restore the group. If the primary's disk then failed too, the joiner's log
would have no base, and the returning member would lack acknowledged writes. Recovery would have to join one node's replica with another's log, in the log comparison,
the rules for kept copies and `group recover`. This was reasoned, and the model was not extended, so the limit is documented instead.
