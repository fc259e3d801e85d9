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

## Not tried

One log per node instead of one per shard, which the table above puts at 7 to 24% on a shared disk. Sharing one native copy of an entry between
the two followers' frames. More shards: no loop was the limit for random writes.
