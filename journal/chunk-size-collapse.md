# Why storms were slower on busy cores

## Problem

With [payloads before references](payloads-before-references.md), a storm of 1 GB with one slow node took 20 s on 8 vCPUs, where 0.3.0 took 12.
The losing region's CPU time had nearly doubled, and its profile was flat: every part of the protocol cost more.

A trace of each chunk and fetch showed why. **The median chunk had 16 KiB for the first 10 s.** A follower's window shrank with every fetch that took over 25 ms, and busy
event loops delayed most by 30 to 130 ms. Chunks are half of that window, so they shrank, and their number kept the loops busy.

## Changes

| Change | Reason |
|---|---|
| The window is at least what the fastest payload of the last 3 s proves | A busy loop delays most payloads, and a slow network all |
| A burst is at most eight chunks | A transfer that was told to send small chunks sent 256 of them at once |
| A transfer without a receipt uses its path's latest credit | All 600 had copied the initial credit when they were queued |
| A new stripe's window limits a chunk's link bytes, up to half the region's chunk size | It had limited the uncompressed bytes, to 128 KiB |

The first two took the storm from 20.0 to 15.3 s, and from 128 to 95 CPU-s. The last two took a PostgreSQL storm of 1.8 GB from 11.0 to 8.1 s, and from 149 to 127 CPU-s.
Those are single runs on a shared machine, at load averages of 40 to 110.

## Together, on a quiet machine

5575e578 and the fix ran alternately on 32 vCPUs, with seeds 51 to 53 and without [encoded payloads](encoded-payloads.md). The slow-node cases had 8 vCPUs each, beside
three other storms. The fix's build also had an hour of other changes. Every run was verified, except the one marked, which a timeout ended before it reported its verification. Its time is that of the phase.

| Case | Figure | Before | After |
|---|---|---|---|
| `slow_node` | Last group, s | 23.0, 23.9, 24.4 | 20.9 (marked), 15.3, 14.8 |
| | Losing region's CPU-s | 104, 105, 112 | 73, 69 |
| `slow_node_without_branches` | Last group, s | 19.5, 21.9, 20.5 | 17.3, 15.1, 16.5 |
| | Losing region's CPU-s | 86, 95, 91 | 77, 65, 65 |
| `postgres_2gbit` | Last group, s | 9.2, 7.2, 7.4 | 6.7, 5.6, 6.4 |
| | CPU-s, losing; surviving | 175, 117, 125; 88, 86, 86 | 106, 101, 103; 83, 76, 78 |
| | Of the first, background threads | 87, 28, 29 | 24, 23, 23 |

**Over half of the regression is gone, but not all:** 0.3.0 took 11 to 13 s in an earlier run. Until a fast payload proves a window, chunks are still small, and each
costs an offer, a request, two answers and a second sync on each follower.

**The 87 CPU-s of background threads are not the code's.** They appear only in a machine's first storm, as did 68 for 0.3.0. The first use of
tmpfs pages in a new virtual machine is the likely cause. Discard a machine's first run.

## Distance to the roofline

`postgres_2gbit` takes 0.35 to 0.42 of the link limit, for a target of 0.3, and 45 CPU-s/GB. The codec's roofline is 1.7, and that of the bulk path 3.5.

| Part | CPU-s/GB | What a profile of 1.8 GB shows |
|---|---|---|
| Shard loops of both regions | 14 | Flat, in cold code: messages, commands, and the reports and stand-downs of 600 groups. No work on extents stands out |
| Background threads | 12 | Three writes to tmpfs are 4, and the codec with its reads 5 |
| Bulk loops | 4 in the losing region | TLS and copies |
| The rest | 15 | Mostly the compilers of six new JVMs |

The encoded bytes alone need 4.0 s of the link, which is nearly idle during the stand-down's 2 s, because branches pause. So 4.8 s needs branches that continue, or
a much cheaper stand-down. Neither was tried.

A lone group of 3 GB reached its rate after 1.5 s of slow start. On the loaded machine that rate was 450 MB/s, which would fit `SendWindow`'s 56 MiB and a commit latency of
125 ms; a larger window was not measured. The source has also read its chunks into the heap since 34197c72, in place of pooled buffers.

## In the simulator

The larger window exposed two faults at 32 kb/s in the simulator. Replies to the repeated requests of 25 queued payloads filled the path, and one source's payload
timed out while another's arrived. Repetitions now back off, and any arrival counts as progress.

## What failed

- **A window of the highest delivery rate times the target delay,** as in BBR, in place of the whole rule. It is shorter, and took 34 s in place of 43 behind 100 Mb/s.
  But it grows by only a quarter in each round trip behind another sender's queue of seconds, and failed five simulated cases. The benchmark's queue at that rate holds two loopback
  packets, so both figures mostly count retransmission timeouts.
- **Scaling the region's chunk size by the compression ratio too.** With slow base reads, 16 larger chunks wait for the encoder, and the link idles for 0.8 s.
- **Folds during the storm** were the first guess for the database storm. They had 1.4 of 107 CPU-s in its profile.

## A floor for chunks

A trace of 600 groups still showed a median chunk of 16 KiB in the first second after the heal. A region that was active has never fetched, so all its followers were unmeasured,
which counted as slow. And a branch's credit, which busy loops make negative, was divided into four chunks. Every part of the shard loops cost 1.5 to 2 times what it did in 0.3.0.

A follower now asks for at least 128 KiB, unless that would take over 200 ms at the rate of its fastest recent payload. A small credit delays chunks, and no longer shrinks them.

Each cell is one verified run with seed 51, on 8 vCPUs beside three other storms. The 0.4.0 builds printed a line for each chunk. Compare only rows of one set.

| Set | Case | Variant | Last group, s | Chunks | CPU-s, losing; surviving |
|---|---|---|---|---|---|
| 1 | `slow_node` | 0.3.0 | 12.2 | | 59; 47 |
| | | A floor of 16 KiB, as before | 21.4 | 7,156 | 102; 74 |
| | | 512 KiB | 14.7 | 2,852 | 78; 61 |
| | | 512 KiB, and an overtaken payload leaves the window | 13.1, after a 1.6 s later command | 2,862 | 77; 62 |
| 2 | `slow_node` | **128 KiB (chosen)** | 19.7 | 4,614 | 91; 72 |
| | | A follower's queue of 75 ms in place of 25 | 18.4 | 4,077 | 89; 72 |
| | | A fast payload proves twice the bytes that were in flight | 16.4 | 3,216 | 83; 71 |
| | | `-XX:Tier3DelayOn=1` | 20.6 | 4,691 | 98; 78 |
| 3 | `slower_node`, 600 MB | Chosen; 75 ms; overtaking; BBR in the region | 21.2; 20.0; 22.1; 23.4 | 2,781 to 3,821 | 71 to 76; 59 to 63 |
| 4 | `slow_node_without_branches` | 0.3.0; 512 KiB; 75 ms; overtaking | 13.5; 15.1; 14.8; 15.3 | 2,851 to 3,903 | 45; 29 for 0.3.0, and about 60; 37 |
| 5 | `slow_node` | 0.3.0; chosen | 14.5; 19.0 | 3,727 | 70; 45 and 90; 64 |
| 6 | `slow_node_without_branches` | 0.3.0; chosen | 13.2; 14.2 | 3,647 | 45; 27 and 59; 36 |
| 7 | `slower_node`, 600 MB | 0.3.0; chosen | 16.9; 21.4 | 3,190 | 55; 44 and 73; 57 |

**The regression remains, at 1.1 to 1.3 times.** `slow_node` fills its 8 vCPUs, so its time is its CPU time. A floor of 512 KiB removes most of it, but `StandDownLatencyTest` then takes
1,098 ms behind a FIFO queue of 40 Mb/s (with the doubled proof), and 865 to 937 ms with 256 KiB, for a limit of 750. One size serves two purposes: the log's unit and the follower's grant.
**Fetching a payload in parts would separate them,** and was not built. The parts of one payload must be granted in sequence, or partial payloads could fill the memory limit.

The wrong guess was that retransmission timeouts idle the slow node's network: neither BBR nor freeing the window of overtaken payloads gained anything.

## Uncompressed chunks on a slow link

`lone_database` sent up to 22% of its changes in place of 8, on starved machines. A codec with a backlog made the sender fill the link with uncompressed chunks, even where it still handled several
times the link's rate. A codec above twice `link_rate` now gets every chunk. In `EncodedTransferTest`, at three times that rate, the link carries under 74 MB in place of 87 to 92.
Whether that was the cause in the benchmark is an inference.

## The mean on 32 + 32 machines

Before the floor, two storms had a mean of 6.0 and 6.8 s, and two of 0.3.0 on the same machines 3.8 and 3.4. **Most of the difference precedes the first stand-down.**

| Seconds from the command | 0.3.0 | 0.4.0 |
|---|---|---|
| The submission arrives | 0.05, in the run that has a log | 0.03, 0.08 |
| The last query that shows no protected group | 1.3, 0.9 | 2.5, 2.6 |
| The first answer that shows one | 1.7, 1.3 | 3.1, 3.4 |
| The median group, after that answer | 0.5, 0.8 | 1.1, 1.4 |

In the run with monitors, each losing node received 111 to 120 MB/s for the first 2 s, which is the whole link, and used 2.3 to 2.6 of its 3.3 available cores. By reading, nothing pauses the survivors' branches until the
surviving region sees a stand-down. The job's selection, which waits for the slowest of 600 groups, its ZooKeeper writes and its term queries all run beside them. Those steps are the same in 0.3.0, whose monitors were not available.
Why they are slower now is thus not shown; more CPU time for each byte of a branch is the likely cause.

The lever is to withhold the branches' credit on a losing node from the job's selection on. It would idle the link for about 1 s, which can delay the last group. It was not built, because only those machines can show the balance.
