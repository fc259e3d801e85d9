# Write latency and spread in a storm

## Problem

The servers' p99 write latency in a storm was 3 to 15 times its value before on 32 cores, and 50 to 100 times on 8; the target
is 2. In the peers' scenario, the same 261 MB took 1.3, 2.6 and 5.5 s.

The servers write about 65 times a second, so the p99 of a 42 s storm is its 27th slowest write. Delays that add up to 0.4 s decide it.

## Method

A temporary build logged every write, and flight recorder events for loop tasks, background jobs, pauses and compilations.
These were merged with each thread's run and wait times (`schedstat`) and the disk's counters. `max_write_latency_by_second`
in the report is what remains of it.

Unless stated otherwise, figures are measured on 8-vCPU virtual machines that ran all six nodes, with a shortened storm:

```sh
./custody bench storm --groups 4000 --disks 30000 --written-disks 2 --split 600 --mirrored-bytes 50MB --survivor-bytes 500MB \
    --loser-bytes 100MB --write-rate 500KB --unsplit-write-rate 1MB --reference-duration 10s --loser-write-interval 250ms
```

It lasts 12 s, so its p99 is that of the stand-down, and higher than a full storm's. These runs ended before the verification.
The machines' speed varied: the same options gave a p99 of 289 to 1,661 ms. **CPU time is the figure to compare; a latency
difference below a factor of 3 between single runs proves little.**

## Where the writes waited

In one full storm, the p99 was 1,020 ms in the first 4 s, 341 ms afterwards, and 8.7 ms before the cut.

| Cause | Evidence |
|---|---|
| The heal and the stand-down, on the event loops | 4,000 groups exchange reports, take snapshots and answer status queries at once. A loop stayed busy for up to 4 s, and a write queued behind that work at every hop. The profile is flat. |
| The optimizing compiler | 48 of 238 CPU-seconds, and 10 of the 32 that the first 4 s have. Another run had 1,372 deoptimizations: a storm takes branches that compiled code has never seen. Dispatch methods such as `GroupPrimary.advance` were then compiled again with everything inlined, for over a second of wall time each. |
| The run queue | In the first 4 s, a loop waited five times as long for a core as it ran |
| Rewrites and deletions | The nodes wrote 18.5 GB for a 2 GB resync, at up to 790 MB/s. The small disk made this work urgent. See [the storage write path](storage-write-path.md). |
| Collector pauses | 103, with a median of 32 ms. In a later run, they took 7 to 20 ms once cores were free. |
| Checkpoints | Preparing 1,000 groups is a chain of short tasks, but Netty polls its sockets only after 64 of them |
| The compressor's first use | The survivor's transfers stood for 0.4 to 1.1 s while zstd was loaded and linked |

The load generator's own pauses were not a cause: one run's log shows none between the heal and the last protection.

## Changes

| Change | Its own effect |
|---|---|
| `DeferredTasks`: reports, ticks and all calls but disk requests run a few in each turn | p99 622 ms before; 289, 431, 509 and 1,661 after, on later commits. **No gain is proven on 8 cores**, where the wait for a core dominates. On the loaded 32-core machine, one run each, of which only the first was profiled: 396 to 205 ms in the first 4 s. |
| Less inlining | Compiler: 32 to 43 CPU-seconds before, 8.2 and 8.3 after. All nodes: 65 to 91 before, 50 and 51 after. |
| `ShortTurnEventLoop`: a chain of tasks yields to the sockets after 1 ms | A timer waits for under 5 tasks of 1 ms instead of 64. The effect on the p99 is within the noise. Random writes, in thousands a second, medians of three alternating runs: 35, 43, 27 with it; 33, 25, 21 without. |
| The compressor is loaded and used once at start-up | Slowest compression job: 0.8 to 1.1 s before, 0.1 s after |

Together, and with the concurrent changes to storage and transfer, in alternating runs:

| | Before | After |
|---|---|---|
| Write p50, ms | 60, 183, 220 | 6, 14, 16 |
| Write p99, ms | 900, 1,747, 1,962 | 464, 160, 711 |
| The same from the fifth second on | 671, 1,787, 2,373 | 33, 130, 378 |
| Reference p99, ms | 19, 39, 28 | 8, 9, 16 |
| Stand-down, s | 4.0, 4.1, 4.7 | 2.4, 1.6, 4.4 |
| Mean group protected, s | 5.8, 7.7, 8.4 | 2.8, 2.5, 4.9 |
| CPU-seconds | 101, 121, 119 | 49, 59, 72 |
| Largest resident node, MiB | 1,209, 1,097, 1,252 | 897, 915, 946 |

**The target is still missed on 8 cores.** The 24 loops need 11 to 15 CPU-seconds in the first 4 s, and wait three times as
long for a core. The reference also fell, partly because the machine's speed varied. [Performance](performance-0.1.0.md) has the 32-core figures.

## JVM options

One figure for each run. The first six rows precede `DeferredTasks`.

| Options | p50, ms | p99, ms | Stand-down, s | Optimizing compiler, CPU-s | All, CPU-s | Resident, MiB |
|---|---|---|---|---|---|---|
| G1 | 33 | 622 | 2.9 | 38 | 89 | 1,170 |
| ZGC | 31 | 1,527 | 1.8 | 27 | 85 | 2,603 |
| Generational Shenandoah | 254 | 5,686 | 11.7 | 58 | 151 | 2,642 |
| Compiler threads at nice 15 | 76 | 1,243 | 5.0 | 44 | 100 | 1,004 |
| `TieredStopAtLevel=1` | 7 | 420 | 1.8 | 0 | 55 | 774 |
| No traps: `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 6 | 339 | 1.9 | 14 | 56 | 1,092 |
| G1, with `DeferredTasks` | 6, 60, 23, 54 | 289, 509, 431, 1,661 | 2.5, 3.2, 2.9, 4.4 | 32, 43, 42, 41 | 65, 91, 84, 80 | 1,133 to 1,196 |
| AOT cache, trained on a storm in both directions | 17 | 501 | 3.7 | 27 | 73 | 1,019 |
| `CICompilerCount=2` | 21 | 461 | 3.5 | 36 | 88 | 910 |
| No optimization of `group`, `mirror` and `custody` | 18 | 603 | 3.0 | 20 | 71 | 1,128 |
| Ten times the tier 4 thresholds | 4, 10 | 244, 279 | 1.4, 2.0 | 14, 13 | 50, 64 | 996, 920 |
| No traps | 3 | 269 | 1.4 | 15 | 54 | 1,076 |
| No traps, `CICompilerCount=2` | 4, 5 | 138, 202 | 1.1, 1.7 | 16, 14 | 54, 49 | 904, 894 |
| `TieredStopAtLevel=1` | 4 | 175 | 1.4 | 0 | 46 | 646 |
| **Chosen:** `MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=500` | 5, 5 | 356, 361 | 2.2, 2.2 | 8, 8 | 50, 51 | 880, 929 |
| The same, and no traps | 5 | 311 | 2.5 | 6 | 56 | 975 |
| The same as chosen, and `MaxGCPauseMillis=10`, `MaxTenuringThreshold=1` | 9 | 374 | 3.3 | 9 | 62 | 1,095 |

- Less inlining was the only option that had no visible cost in `bench write`. In three alternating runs, random writes were 23, 41
  and 44 thousand a second before, and 40, 44 and 41 with it; reads 220, 264 and 298 before, and 276, 268 and 274. On the shared 32-core
  machine (load average 11 to 30), no traps lost about a tenth of the rate, and the higher thresholds about a fifth.
- No traps with one optimizing thread had the lowest p99. An operator who prefers that to throughput can set it in `CUSTODY_JAVA_OPTIONS`.
- The concurrent collectors cut the pauses from 2.1 s to 0.4 s in all, but use the whole 2 GiB heap, which breaks the memory limit. They
  were not tried with a soft limit, and the parallel collector was not tried. A 10 ms goal for G1 gave 116 pauses of 3.6 s in all, against 24 of 1.2 s.
- The AOT cache holds profiles and no compiled code, so the compiler still runs. It has 88 MB, and needs a storm for each build and JDK.
- A nice value counts only within a process's scheduling group, so it cannot favour another node's loops.

## The peers' scenario

The resync starts seconds after the divergence was written. Its chunks pushed the standby's log over its target, and the log's
earlier content was then read from the cold disk and rewritten, at 400 to 700 MB/s, during the transfer. Log syncs took up to 1.1 s. This
was seen in one run on the shared 32-core machine; the 5.5 s run was not reproduced. Large deltas now
[go around the log](link-trade-offs.md), and the compiler and the compressor's first use were the other two costs.

With 256 MiB disks, so that it fits the machine, and the same 8 x 32 MiB of divergence. One more run of each build ran out of
space before its resync. The uncapped runs alternated.

| | Before | After |
|---|---|---|
| Uncapped, s | 2.12, 2.80, 2.25, 2.18 | 1.67, 1.91, 1.49, 1.55 |
| CPU-seconds | 15, 18, 15, 15 | 10, 11, 9, 9 |
| Written by the standby, MiB | 1,094 to 1,233 | 727 to 842 |
| At 400 Mb/s, where the limit is 5.2 s | 5.72, 6.03, 5.76 | 5.42, 5.51, 5.46 |

## Wrong guesses, and a bug

- **Pausing the deferred tasks when a turn is late** was meant to leave the cores unsaturated. With pauses of two and four times the
  turn, the stand-down took 10.3 and 8.4 s instead of 1.9, and the p99 was 596 and 504 ms instead of 296. It was dropped.
- **The losing sides' 2,400 writes a second**, with which the benchmark finds the fence, looked like the load. Without them the p99 was 296 ms.
- **Loading zstd's library was not enough.** Linking its functions took most of the time, so the start-up compresses a byte.
- On a loaded machine, `StormIT` saw fewer link bytes than the payload. A tick between the peer's first report after a heal and
  that report's commit took a snapshot for the former standby, and the resync later sent that stale snapshot. The group was protected
  only within its RPO, but rewritten blocks crossed twice. `ResyncSnapshotTest` reproduces this race; that it caused that run is inferred.
