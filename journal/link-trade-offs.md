# Trade-offs of the transfer order and content

*Model* figures come from `ModelRegion`, in simulated time: 400 Mb/s, 80 ms, log-normal sizes with sigma 2. The others are
single runs of `bench storm` at 100 Mb/s and 40 ms with 128 MiB of divergence in 200 groups, on a machine with load averages of
74 to 211. Load adds seconds to every mean, so only large differences count. Each losing design is a commit that the next reverts.

## Smallest first, or equal shares

The commit is "Try equal shares for unprotected groups".

| Mean / last, seconds | Smallest first | Equal shares |
|---|---|---|
| *Model*, 600 groups, 1,480 MB | 3.29 / 29.7 | 6.47 / 29.7 |
| *Model*, 600 equal groups, 2,000 MB | 20.2 / 40.1 | 37.0 / 40.1 |
| Processes; stand-down took 1.7 and 2.5 s | 4.7 / 13.6 | 7.5 / 15.4 |

Smallest first halves the mean and does not delay the last group. Equal shares remain as the twentieth that prevents starvation.

## Groups that never split first, or one queue

The commit is "Try one queue for resyncs and groups that never split". On processes, 100 groups that never split had 62 MB of
backlog after a 62 s cut, and their times count from the heal.

| Mean / last, seconds | Never split first | One queue |
|---|---|---|
| *Model*, 1,000 groups that never split, 516 MB | 1.05 / 11.1 | 1.84 / 35.5 |
| *Model*, 600 resyncs, 1,480 MB | 13.5 / 40.1 | 5.63 / 40.1 |
| Processes, groups that never split | 2.7 / 9.8 | 3.6 / 14.3 |
| Processes, resyncs | 5.7 / 16.6 | 2.4 / 16.8 |

This is a real trade: one queue more than halves the resyncs' mean, and triples the worst time of a group that had no part in
the incident. Those groups go first, because their recovery should not depend on the size of someone else's split. An
operator who wants the opposite gives the resync a better priority. The 9.8 s misses 1.1 x their link limit of 5.3 s + 2 s; it
includes reconnecting after the heal.

## Skipping blocks that the standby already holds

The commit "Try skipping blocks that equal the fork's or the loser's" holds two designs, and workloads in which about half of the
survivor's blocks are equal.

- **Fork.** The sender reads each block's old content from the fork, which both sides hold, and leaves out the equal ones.
- **Loser.** Before each chunk, the sender asks for the SHA-256 of the loser's divergent blocks in that range. The standby copies
  the equal ones from its backup.

Each cell lists seeds 1 to 3 of 200 groups at 400 Mb/s and 40 ms, with a cold cache, on an otherwise idle 8-vCPU machine. The designs
ran alternately, and every run was verified. The reads are the bytes of the nodes' read calls.

| Equal blocks | Design | Link, MB | Last group, s | Survivor's reads, MiB | Loser's reads, MiB |
|---|---|---|---|---|---|
| None | Send all | 502, 502, 502 | 11.4, 12.0, 11.0 | 490, 491, 491 | 220, 262, 275 |
| | Fork | 502, 502, 502 | 11.4, 10.9, 11.6 | 696, 698, 693 | 242, 271, 257 |
| | Loser | 503, 504, 504 | 11.6, 12.6, 11.7 | 491, 491, 491 | 423, 476, 471 |
| Rewritten unchanged | Send all | 456, 456, 454 | 10.5, 10.8, 10.0 | 444, 440, 438 | 240, 231, 279 |
| | Fork | 205, 206, 204 | 5.5, 6.0, 5.5 | 738, 738, 734 | 126, 73, 144 |
| Written by both sides | Send all | 502, 502, 502 | 11.0, 11.3, 11.8 | 546, 491, 491 | 724, 411, 287 |
| | Loser | 239, 241, 240 | 6.5, 6.1, 7.5 | 537, 492, 492 | 1,267, 1,281, 980 |

Each design saves what is equal, and nothing otherwise. The first trial of the fork design, "Try skipping blocks that equal the
delta's base", had no equal blocks, so it showed only the cost and was rejected too early.

**The fork design became the switch `skip_unchanged_blocks`**, until [compression against the base](compression-against-base.md) replaced it.
It needed no protocol, and served every delta. It was off because it added
42% to the survivor's reads, scattered ones, on the disks that its servers use, for no gain with data that is new.

**The loser design was reverted.** It helps only where two regions independently wrote the same bytes at the same address. Every
other resync pays a round trip for each chunk, 0.2 to 0.7 s here, and a read of the backup. It also makes the new standby's content
depend on a backup that an operator may delete.

## Bulk deltas through the log, or around it

Both are built, and each delta takes one or the other by its size. Around the log, each replica appends the entry to a file of the
group with `O_DIRECT`, syncs that, and then logs a reference with the usual acknowledgement. So a replica never counts without
durably holding the blocks, each under its checksum, and the replication protocol is unchanged. The commit is "Store large deltas
around the log"; raising `TransferOptions.minBypassBytes` sends everything through the log again.

Three alternating runs of one build, all verified, on an otherwise idle 8-vCPU virtual machine with a 24 GB disk, at 80 ms.
[The bulk path](bulk-path.md) has the commands. The machine's speed varied by up to a factor of 2 between runs.

| | Through the log | Around it |
|---|---|---|
| One group of 1.5 GB at 10 Gb/s: protected, s | 8.48, 8.73, 7.35 | 5.91, 6.25, 5.88 |
| The standby region's CPU, s | 36.8, 37.8, 29.8 | 25.0, 25.0, 23.4 |
| Its device writes, GB; three replicas are 4.5 | 7.77, 7.79, 7.71 | 4.68, 4.68, 4.67 |
| 600 groups with 2 GB at 3.2 Gb/s: last protected, s | 20.2, 15.3, 17.4 | 12.0, 15.1, 12.2 |
| Mean protected, s | 4.22, 2.74, 3.73 | 3.38, 4.70, 3.93 |
| The standby region's CPU, s | 85.0, 65.9, 75.6 | 48.2, 63.3, 50.0 |
| Its device writes, GB; three replicas are 6.0 | 12.0, 12.4, 11.6 | 6.4, 6.9, 6.7 |

Around the log wins on the last group, CPU and device writes. The mean, which small deltas decide, does not improve. Small deltas
stay in the log, where thousands of groups share one sync. So do those of protected groups, which often overwrite the previous
delta before it has to leave the log; that case was not measured both ways.

It costs one more sync for each group in a batch, before the log's own, and the blocks are not in the page cache after a takeover.
They are still copied later, at a paced rate: into the base when no backup keeps the fork, or when twelve runs are merged.

**The first verdict was wrong.** It came from byte counts alone: a 1 GB storm wrote only 1.05 times its three replicas through the
log, because it fitted there, so a separate path seemed to save 5% at most. But the log is shorter when the disk has little free
space, as here, a real storm is a thousand times longer than the log, and the page cache cost more CPU than all the rest.

The simulator takes both paths. Without the sync of the bulk file it fails: `skipped-bulk-fsync.patch`.
