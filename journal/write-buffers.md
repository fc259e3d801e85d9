# Combined entries and pooled buffers for clients' writes

## Problem

A study of 0.3.0 compared it with a three-replica prototype that only parses NBD, replicates and logs. Custody needed 2.6 times the prototype's CPU for a random
4 KiB write, and reached 0.72 of its sequential rate. A write's data was copied into four heap arrays, a third of the CPU was spent per entry, and the primary's
loop was 94% busy under one sequential writer.

## Changes

### One entry for the writes of a loop turn

| Option | Verdict |
|---|---|
| A new log command with a list of writes, as the study proposed | Not needed. `WriteBlocks` only sets the session's last sequence number, and a batch already has many extents. A resent part of an entry is an ordinary duplicate. |
| An open entry that collects writes until the turn ends | Rejected: every other proposal, and every reply that waits for the last index, would have to close it first |
| Combining at the gateway | Not built. It would also save a call for each write, but a request would have several ranges and several payloads that move to files separately. |
| **The admitted write takes its successors from the queue** | Chosen. All of it happens in one call, and the stored format is unchanged. |

Writes are combined only while no later one could have to wait: not under pacing or `limits`, and not in a clone with gaps. Different disks keep separate entries.

### Pooled buffers

Entries of 16 KiB and more travel as detached data, which the frame's checksum omits. Both followers' frames and the log read the primary's one buffer, and a
follower verifies the block checksums once. For that, detached data became fragmentable, and one frame's data can belong to several entries. The followers' headers differ, so
only the data is shared, and the few bytes around it are still encoded twice.

A second step put aligned writes from 64 KiB on into such a buffer at the NBD socket. I first judged it not worth its ownership rules: in a profile of sequential writes, the array's allocation and
its copy were 5.6% of the CPU. That profile had the gateway on the primary, which in a region of 64 nodes is the exception. A forwarded write was copied three times on the primary, and now once.

Smaller writes keep their array at the gateway. Its allocation and copy are under 3% of the profile of random writes.

| Copies of a forwarded 1 MiB write outside the kernel, without TLS | Before | After |
|---|---|---|
| Gateway | 2 | 1 |
| Primary | 6 | 1 |
| Each follower | 3 | 1 |

The simulator's `BufferLedger` counts open buffers and overwrites recycled ones. It failed twice while this was written. Entries evicted from a small cache were never closed; that stays, because other
readers may hold them, and the collector frees them. Writes that a primary refused were never closed either, so each round of retries after a restart took more buffers from the pool. A
message's reference now ends with its handler, and the queue takes its own.

### Large entries leave the shard's loop

Entries from 384 KiB on use the region's second stripe, whose sockets and TLS run on the bulk loops. The study had shown that small writes lose 15% there. A group keeps its stripe while it has uncredited
entries, by the rule that already kept its flow. The NBD socket's reads, its TLS and the block checksums stay on the shard's loop: they were 13% of all CPU before the second step.

## Each change's gain

Measured on 32 AMD EPYC vCPUs with the standby stopped, by fio on eight 16 MiB disks: 3 s after 10 s of warm-up, alternating. The warm-up was too short for the compiler, which inflates the CPU times.

| Build | Random: thousands a second; CPU µs | Depth 1: mean ms; CPU µs | Sequential: MB/s; CPU ms per MiB |
|---|---|---|---|
| Before | 31, 46, 46; 201, 153, 153 | 1.31, 1.38, 1.29; 1,932, 2,120, 1,937 | 383, 310, 376; 8.8, 10.8, 9.1 |
| Combined entries, pooled entries and the stripe | 33, 51, 55; 169, 135, 132 | 1.40, 1.30, 1.26; 2,180, 1,940, 1,878 | 535, 542, 524; 6.3, 5.7, 6.0 |
| The same with transparent huge pages (beside the first run) | 37; 154 | 1.22; 1,740 | 524; 6.3 |
| The same, and the JVM's default inlining (beside the other two) | 50, 71; 167, 127 | 1.27, 0.89; 2,011, 1,267 | 492, 614; 6.6, 5.1 |

The three changes were not timed apart. The sequential row is never combined, so its 1.42 times the rate at 0.66 of the CPU belong to the buffers and the stripe. The random row never uses the stripe, and its entries are large
enough for a buffer only when combined, so its 0.86 of the CPU is what combining makes possible. Depth 1 uses none of them.

`node.options` is unchanged. The variants' results lie on both sides of the plain build's, and the inlining limits cut a storm's compiler time to a fifth ([storm latency](storm-latency.md)).

## Against 0.3.0

[Performance](../docs/reference/performance.md#nbd) has three alternating runs of a build that also has the second step and the changes to folding. Less remains there than above:

- Sequential writes through the primary have 1.31 times the rate at 0.72 of the CPU.
- Random writes have 1.18 times the rate, and the same CPU. The flow control that was added since 0.3.0 probably costs what combining saves; the two were not measured apart in one series.
- Depth 1 takes more CPU than in 0.3.0: 2.5, 2.5 and 2.1 ms against 1.9, 2.1 and 1.7. It runs first, directly after the warm-up, so it may include that one's folds.
- **Forwarded sequential writes were slower in two runs and equal in the third** (216, 304 and 434 MB/s against 414, 398 and 437), which [did not repeat](#five-builds-side-by-side), with 14.7, 10.0 and 8.2 ms of CPU per MiB against 8.0, 8.0 and 7.3. So this series shows no gain of the second step, although it removes five copies.
  The cause is not known. The row ran last, for 3 s, on code that had not been compiled yet, and a longer log may have been writing new files instead of recycled ones. A profile on tmpfs has 35% in `pwrite` and socket
  calls, 17% in the JVM's own threads, and no other item above 6%. On a saturated machine, after 6 s of warm-up, the rates were 206 to 241 MB/s against 95 to 193 of 0.3.0, which proves little.

Not measured: Vitastor, eight shards on 32 cores, the stall after a kill, and the fleet row at its full size.

## Five builds side by side

To find the commit behind those two falls, five clusters ran at once on 32 vCPUs and one disk, each with two disks of 16 MiB and its link cut during a run. A patch of `RowRunner` let them take turns
of 4 s in a rotating order, after 15 s of random writes and 8 s of each row. Every run was verified. The host withheld 0.8 vCPUs on average while 6.3 were busy, and the fourth round was slow for most builds.

| Build | Depth 1: writes a second; CPU ms | Sequential: MB/s; CPU ms per MiB | Forwarded sequential: MB/s; CPU ms per MiB |
|---|---|---|---|
| 0.3.0 | 941, 842, 1,122, 196; 1.35, 1.45, 1.07, 3.55 | 410, 461, 458, 186; 6.9, 6.2, 6.1, 8.0 | 408, 218, 282, 252; 8.0, 6.5, 7.8, 8.2 |
| d6721372e: flow control, before this entry's changes | 878, 908, 1,064, 914; 1.45, 1.38, 1.14, 1.36 | 394, 385, 414, 125; 7.4, 7.6, 6.7, 11.6 | 354, 353, 368, 207; 8.8, 7.4, 8.4, 10.3 |
| ad536fab2: both steps, and the witness | 788, 879, 1,062, 970; 1.75, 1.49, 1.18, 1.28 | 541, 565, 593, 219; 5.4, 4.8, 4.5, 7.7 | 245, 371, 146, 312; 7.5, 6.3, 6.8, 8.5 |
| 797a5a346: also folds from the log, and the extended log | 847, 789, 961, 810; 1.61, 1.63, 1.26, 1.46 | 510, 556, 607, 226; 5.4, 5.0, 4.5, 7.4 | 465, 456, 279, 284; 7.1, 6.5, 6.7, 8.3 |
| The same without the second step (`MIN_BLOCKS_BYTES` of 1 GiB) | 745, 830, 1,029, 927; 1.89, 1.51, 1.21, 1.32 | 355, 504, 579, 260; 5.9, 5.5, 4.9, 7.2 | 230, 482, 336, 275; 7.8, 6.9, 6.8, 8.5 |

The forwarded rate of one build varies by up to 2.5 times, so it cannot rank them. CPU time is steadier. These are its ratios within a round:

| Change | Depth 1 | Sequential | Forwarded sequential |
|---|---|---|---|
| From 0.3.0 to d6721372e | 1.07, 0.95, 1.07 | 1.07, 1.23, 1.09, 1.44 | 1.11, 1.13, 1.08, 1.25 |
| From there to ad536fab2 | 1.21, 1.08, 1.03, 0.94 | 0.73, 0.63, 0.67, 0.67 | 0.85, 0.85, 0.81, 0.82 |
| From there to 797a5a346 | 0.92, 1.09, 1.07, 1.14 | 1.00, 1.04, 1.00, 0.96 | 0.94, 1.03, 0.98, 0.98 |
| The second step alone | 0.85, 1.08, 1.04, 1.11 | 0.92, 0.91, 0.92, 1.03 | 0.91, 0.94, 0.98, 0.98 |
| All, against 0.3.0 | 1.19, 1.12, 1.18 | 0.78, 0.81, 0.73, 0.92 | 0.89, 0.99, 0.86, 1.01 |

Depth 1 omits 0.3.0's fourth run, which had a fifth of its usual rate.

- **The forwarded fall did not repeat**: 1.14, 2.09, 0.99 and 1.13 times 0.3.0's rate. The second step was a wrong suspect. It saves 2 to 9% of the CPU in seven of eight pairs, so it stays.
- The work before this entry, flow control among it, did cost large writes about a tenth more CPU. The buffers more than recover that.
- The extended log costs no measurable CPU here. It does take space: the cluster ended with 3.9 GB, against 2.9 before it and 2.5 in 0.3.0. The first series had eight disks, and
  this machine's disk slows down after about 15 GB of new files, so that may have been its cause. This series has too few disks to tell.
- **Depth 1 looked slower**: 0.90, 0.94 and 0.86 of the rate, in the same direction as the first series. It has no known commit. The second step does not touch a write of 4 KiB, so its row shows the
  noise, up to 15%, and each range's median ratio is only 1.05 to 1.08. Nothing was reverted.

A further series had 30 s of warm-up for each row, six turns of 2 s, and a quieter host, which withheld 0.35 vCPUs while 8.4 were busy. The CPU times are medians.

| Build | Depth 1: writes a second, in order | CPU ms; of it shards, compiler | Forwarded sequential: median MB/s (range) | CPU ms per MiB |
|---|---|---|---|---|
| 0.3.0, tmpfs | 1,586, 1,262, 1,362, 1,294, 1,341, 1,238 | 0.91; 0.70, 0.04 | 467 (437 to 476) | 6.7 |
| d6721372e, tmpfs | 1,390, 1,135, 1,252, 1,256, 1,322, 1,310 | 0.99; 0.75, 0.04 | 390 (369 to 401) | 7.7 |
| 797a5a346, tmpfs | 978, 1,041, 1,152, 1,333, 1,338, 1,349 | 1.05; 0.79, 0.06 | 600 (552 to 646) | 6.2 |
| 0.3.0, disk | 743, 713, 744, 746, 877, 834 | 1.58; 0.94, 0.06 | 438 (424 to 448) | 7.2 |
| 797a5a346, disk | 831, 673, 749, 796, 771, 740 | 1.77; 1.04, 0.13 | 455 (410 to 471) | 7.0 |

The threads' shares are means.

- Forwarded writes did fall, to 0.83, before this entry's changes. The commits since then raise them 1.54 times on tmpfs. On the disk little of that remains, and the background threads take 2.1 ms per MiB
  instead of 1.2; on tmpfs they take 1.0 instead of 1.7. That was not investigated.
- The depth-1 rate is within 0.3.0's range on the disk. On tmpfs it is lower for three rounds and then equal, which suggests unfinished compilation or folds after the warm-up.
- The extra CPU time at depth 1 is real. The shards' loops take 0.09 to 0.10 ms more for each write, half of it from before d6721372e, and the compiler 0.02 to 0.07 ms. Reading the path showed
  several small additions, such as fair queues, credit per group and the combiner's task, and no extra thread hand-off. It was not profiled.

## What is left

Profiles on a loaded machine are flat now. Shares of the active region's CPU:

| | Random | Depth 1 | Sequential, before the second step |
|---|---|---|---|
| Sends and receives | 14% | 19% | 28% |
| `epoll`, and waking or parking threads | 6% | 17% | 5% |
| `pwrite`, on tmpfs | 5% | 2% | 13% |
| Encoding and decoding messages | Under 12% | 13% | Not counted |
| The memtable's search, which misses the processor's cache | 6% | 1% | |
| The log record's two checksums | 2% | 1% | 9% |
| Compiler and collector | 13% | 4% | 4% |

I expected TLS to matter in the fleet row. Its AES routines are under 1% of that profile, which looks like the one at depth 1: a shard sees a request about every millisecond, so nothing is batched, and each write pays
for its own wake-ups. Halving that needs either a delay at each hop, which every server would wait for, or a loop that submits its own log writes. The study's prototype with one io_uring for sockets and log took
243 µs at depth 1 instead of 457. That needs `O_DIRECT`, its recovery path and a transport under TLS, and was not built.
