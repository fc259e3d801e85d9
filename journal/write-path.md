# The path from the NBD socket to the log

## Problem

4 KiB writes ran at 13,000 to 40,000 a second, and Jackson was the largest item in the profile. The aims were about
100,000 a second, 90 µs of CPU per write over the region, and 0.9 ms at depth 1.

"Idle" figures below are from an idle 32-vCPU AMD EPYC virtual machine with one virtual disk: three alternating 3 s runs of
`custody bench write` on 64 MiB disks, with the link cut. Each comparison had its own machine, so compare only within one.
"Loaded" figures are from the same kind of machine at a load average of 25 to 85.

## Roofline

Counted from the code, for one write on three replicas:

| Resource | Per write | Per batch |
|---|---|---|
| Copies in the kernel | 8: one NBD receive, two sends, two receives, three log writes | |
| Copies in the JVM, before the log | 6: payload, batch, two frames out, two frames in | |
| CRC32C passes, before the log | 5: the block's own, and four frames | |
| Socket calls | | 10: NBD in and out; entries and acknowledgements out and in, for two followers |
| Thread wake-ups | | 11: primary, two followers, three log threads, three loops, and the primary for two acknowledgements |
| Syncs | | 3, concurrent |

At about 10 GB/s a copy of 4 KiB takes 0.4 µs, so bytes explain under 10 µs. Calls and wake-ups explain the rest: a write at
depth 1, which is a batch of its own, costs 1.1 to 1.7 ms of CPU, the nodes' background work included. CPU per write is
therefore mostly the inverse of the batch size, and 256 requests in flight are spread over 4 shards of 3 nodes.

The disk is the lower limit when all replicas share it. fio with `--fdatasync=1`, idle, six runs:

| Logs | MB/s | Writes a second at 3 x 4.2 KB |
|---|---|---|
| 12, appending 96 KiB | 695 to 942 | 55,000 to 75,000 |
| 12, overwriting 96 KiB | 1,039 to 1,373 | 82,000 to 109,000 |
| The same with `O_DIRECT` | 1,074 to 1,385 | 85,000 to 110,000 |
| 3, overwriting 384 KiB | 1,285 to 1,615 | 102,000 to 128,000 |

In the same runs Custody did 53,000 to 66,000 writes a second and wrote 5.1 to 5.8 bytes to disk for each, 1.1 to 1.6 GB/s.
On tmpfs, loaded, it did 73,000 and 92,000. Three concurrent syncs of 4 KiB take 0.3 ms, against a median of 0.75 ms at depth 1.

One disk's sequential writes reach 350 to 525 MB/s, and eight disks' 515 to 617 MB/s, which is 2 GB/s on the device. For one
disk the primary's event loop was 84% busy (loaded): 27% of that in sends, 15% in receives, 13% in encoding the same entry
once per follower, and 13% in building the batch.

## Changes

| Change | Measured | Kept |
|---|---|---|
| Binary messages and write commands | Not timed by itself. Afterwards, encoding frames was under 4% of the profile. | Yes |
| Commit index with the next batch | Depth 1, idle: p50 1.16, 1.24, 1.07 to 0.95, 1.14, 0.72 ms; CPU 2.6, 1.8, 1.7 to 1.5, 1.7, 1.1 ms | Yes |
| One copy less on the primary, one less on receivers | Sequential, idle: one disk 478, 441, 445 to 408, 362, 466 MB/s, which is no gain; CPU with eight disks 22.6, 14.9, 12.7 to 11.6, 13.8, 11.1 ms per MiB | Yes |
| NBD replies through a 256 KiB buffer | Sequential reads, idle: 1,931, 1,831, 1,821 to 1,628, 1,499, 1,757 MB/s | No: "Stream NBD replies through a small native buffer" |
| Netty's leak detector off | It was 1% of the profile of random reads | Yes |
| `-XX:+UseTransparentHugePages` | Random writes, idle: 53, 60, 66 to 56, 66, 64 thousand a second, within the noise | No |

Rows two to five were timed in one comparison, and each is credited with the workload that it addresses. Together they took
random writes from 132, 121, 109 to 102, 107, 106 µs of CPU, and from 49, 49, 60 to 58, 53, 53 thousand a second.

The codec is derived from the record declarations, not written by hand for the hot messages. That costs a method handle call
per field, but there is one encoding, and it refuses a missing field in every message. With Jackson such a message halted the node.

Two changes protect other groups, and were not timed. An unaligned write used to read its edges on the event loop, which
stopped the shard for a disk read. NBD memory is now limited per group, to half of what the others leave; with a fixed limit
per connection, two deep queues to a stalled group reduced all other connections to one request each.

## Stalls

The longest request at peak load, loaded, with each of three nodes failing in turn:

| Fault | Before | After |
|---|---|---|
| SIGKILL | 2.59, 2.61, 2.57 s | not repeated |
| SIGSTOP | 2.48, 4.69, 5.08 s | 2.33, 2.28, 4.00 s |

The long ones were freezes of ZooKeeper's leader: 3 s until its followers gave up, and then 1.3 to 1.9 s until the client was back.
ZooKeeper's client pauses for a second after each round of hosts, and for a random second before each attempt. `MemberSelector`
removes the first pause, and the members' timeout is now 2.5 s. The random pause cannot be configured.

## The compiler

Benchmarks start new nodes. Over one short storm (200 groups, 768 MiB, 4 Gb/s), start-up and verification included, the
optimizing compiler took 40% of the nodes' CPU and the quick compiler 7%. One loaded run each:

| JVM options | Load average | Standby's CPU in the resync | Last group | User CPU per 4 KiB write; per read, warmed up |
|---|---|---|---|---|
| Default | 114 | 39.3 s | 8.6 s | 189 and 119 µs; 53 µs |
| `-XX:MaxInlineLevel=6 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 105 | 31.5 s | 8.9 s | not measured |
| `-XX:TieredStopAtLevel=1` | 62 | 20.9 s | 3.8 s | 183 and 189 µs; 100 µs |

The last column is from other runs, at a load average of about 55. The default stays: a node runs for months, and the loads
differ too much for these runs to decide more. A storm of a few seconds on new nodes overstates the CPU that it needs.

## Wrong guesses

- **The streamed replies looked like a clear gain.** Zeroing new pool chunks was 16% of the loop's time for large reads, and on the
  loaded machine CPU per MiB fell from 2.2 to 1.6 ms. Idle, the reads were slower. The cause was not established.
- **The first idle runs gave 40,000 a second, with a p99 of exactly 100 ms.** I suspected the disk, but tmpfs showed the same.
  The benchmark had cut the link and started at once, and for 3 s the write throttle took the cut for congestion.
- **Short runs measured the compiler.** CPU per write was 330 µs in the first 6 s of load, 165 in the next 6, and 135 after 18 s.
- **I expected Netty to read a client's whole queue before forwarding any of it.** With our own receive allocator it reads once per turn.

## Second pass: the log, its syncs and the sockets

These figures are from an otherwise unused 8-vCPU virtual machine with 24 GB of free disk, with the link cut and fio on eight
64 MiB disks. The load average, all of it the benchmark's, was 4 to 26. **Its host changes speed by a factor of 2 within
seconds, CPU time included**: one cluster did 71,600 writes a second at 62 µs and then 27,600 at 128 µs. Small effects were
therefore measured by switching a prototype in a running cluster, in 10 to 20 alternations of 1 s, and are given as the median
ratio of the pairs. Those runs overwrite only 256 KiB of each disk, so that rewrites copy nothing.

In a fast period, after 40 s of load and without rewrites, the path reached 78,000 to 92,000 writes a second at 42 to 54 µs,
p50 0.48 ms and p99 0.8 ms at depth 1, and 600 to 680 MiB/s on one disk. That is the best seen, not a typical figure.
What separates the benchmark from it is mostly rewrites, new log files, the compiler and the host.

### Where the time goes

CPU of random writes on three nodes, from async-profiler, with reused segments and with rewrites:

| Part | Share |
|---|---|
| Log threads: `fdatasync`; `pwrite`; checksum and copy | 15%; 6%; 3% |
| Sockets: send; receive; `epoll` | 9%; 4%; 5% |
| Encoding and decoding frames | 8% |
| Applying entries, half of it in the memtable | 8% |
| Rewrites and checkpoints | 7% |
| Hand-offs to and from the log threads | 5% |
| Compiler; collector | 5%; 2% |

No part is large. With new segments, allocating their pages in the cache took another 17%.

### Kept

| Change | Before | After |
|---|---|---|
| Spare segments stay while the node is busy, and shrink with the space instead of vanishing. Thousand writes a second | 30.7, 31.2, 18.8 | 42.0, 39.2, 38.0 |
| The same: µs of CPU per write | 141, 132, 189 | 107, 121, 124 |
| A two-level B-tree instead of a `TreeMap` in the memtable: µs per insertion, in a microbenchmark on the 32-vCPU machine | 1.97, 3.35, 3.44 | 1.06, 1.40, 1.53 |
| Reno instead of BBR inside a region: sequential rate, as a ratio in three series | 1 | 1.14, 1.13, 1.05 |

- The first two rows are 12 s of writes over the whole disks, after 35 s of the same. The volume had less than three reserves
  available, where the old code deleted its spare segments every second. With ample space the change matters only for a shard
  that was idle for 60 s on a busy node, which was not timed.
- The memtable saves a few µs of the 100 per write, which is below what these machines resolve.
- BBR arms a timer for each burst. A fourth, shorter series showed no gain. Reno changed neither random writes (0.96, 1.03) nor the
  median at depth 1 (0.92, 1.03, 1.02).

All changes of this period together, those to rewrites and frames included, in three alternating runs:

| Workload | Before | After |
|---|---|---|
| Random, thousand a second | 27.1, 28.7, 37.4 | 42.2, 28.7, 44.0 |
| Its CPU per write, µs | 157, 152, 104 | 114, 161, 111 |
| Depth 1 right after it: p50; p99, ms | 1.12, 0.86, 0.84; 4.2, 2.3, 2.8 | 1.02, 1.17, 0.65; 3.5, 4.5, 1.4 |
| Sequential, MiB/s | 389, 407, 447 | 403, 440, 393 |

Only the random rate moved by more than the noise.

### Rejected

| Prototype | Ratio to the unchanged code | Verdict |
|---|---|---|
| "Delay the next log batch under load", by 0.6 ms | Eight disks: rate 0.99, CPU 0.98, disk requests 0.80. One disk at depth 32: rate 0.84 | Reverted |
| "Sync a single log record on the event loop" | Depth 1: p50 0.91, CPU 0.82 | Reverted: a slow sync would stop reads and heartbeats |
| The log thread takes its next batch without the event loop | Rate 1.02, CPU 0.99 | No effect |
| Send to the followers before waking the log thread | Depth 1: p50 1.04 | No effect |
| Hold entries until they are half of those in flight | Rate 0.96, CPU 1.04 | The frames were large already |
| `sync_file_range` after each 512 KiB; batches of at most 2 MiB | Sequential: 0.98; 0.94 | No gain |
| `SO_RCVLOWAT` set to the rest of a frame | Sequential: 1.09 with BBR | Added nothing to Reno in a shorter series, and must allow for TLS |

Four runs each showed no gain from a log thread that spins for 2 ms, which doubled the CPU at depth 1, or from shorter scheduler
slices or a higher priority for the log threads. Five showed no difference between 32 KiB, 128 KiB and 1 MiB of padding, and eight
none from transparent huge pages. `O_DIRECT` was compared only in fio: 1,143 MiB/s against 1,266 for 12 synced logs.

**One log per node** was bounded without building it, by choosing the eight groups by their shard:

| Groups on each shard | Rate | CPU per write | Disk requests per write |
|---|---|---|---|
| 3, 0, 3, 2 | 1 | 1 | 1 |
| 2, 2, 2, 2 | 1.02 | 1.09 | 1.21 |
| 4, 0, 4, 0 | 1.03 | 0.97 | 0.77 |
| 8, 0, 0, 0 | 1.05 | 0.74 | 0.46 |

The last row shares the connections and the event loop as well, so a shared log alone would gain less than 5% in rate and 26% in CPU
here. It would tie the shards' checkpoints, recovery and damage together. An uneven spread of the groups costs nothing at this rate.

### Wrong guesses in this pass

- **An amplification of 5.1 to 5.8 was largely an accounting effect.** `write_bytes` in `/proc/PID/io` appears to count a whole
  large folio each time a synced one becomes dirty again. In one run it gave 5.5 where the nodes passed 3.9 to `pwrite` and the device received
  4.2; at depth 1, 51 against 3.1 and 6.5. Without rewrites, random writes put 3.25 on the device.
- **Appending is not always slower than overwriting.** The first fio pair gave 457 against 1,266 MiB/s, which a commit message
  quotes. Three later pairs, with files just deleted, gave 361, 570, 655 against 392, 521, 638, and `fallocate` gained nothing
  consistent. The profile suggests that the cost is the first touch of memory that the virtual machine has returned to its host.
- **Half of the disk's write requests looked like inode writes.** `/proc/diskstats` counts each sync's empty flush request as a write.
- **Four alternations suggested that the batch delay saves 10% of the CPU.** Fifteen gave 2%.

## Not tried

Two syncs of one log in flight. Reading an NBD payload straight into its block batch, which would save the primary one allocation and one
copy. Reusing, after a restart, the segments of the previous process: a spare one may hold unacknowledged records with the stamps of
the next segment, so only those that the manifest names would be safe.
