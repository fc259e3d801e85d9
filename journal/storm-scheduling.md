# Write latency in a storm at 10 Gb/s: time slices and collectors

## Problem

The servers' p99 in a storm should be at most twice the quiet p99. **It is still over 6 times. The variants below gave 3.5 to 15, and none was kept.**

## Measurements

Each row is one verified run of all six nodes on an otherwise idle 32-core machine, on tmpfs. Every storm ended within 7 s, so its p99 is also
that of its only 10 s window.

```sh
./custody bench storm --groups 600 --mirrored-bytes 100MB --survivor-bytes 4GB --loser-bytes 100MB --write-rate 5MB \
    --reference-duration 14s --link-rate 10gbit --rtt 80ms --tls    # with peer branches: 30MB, 3GB, 30MB and 10s
```

*Slices* gives the shard loops and log syncs a time slice of 0.3 ms with `sched_setattr`, so that they preempt other threads on waking.
*Nice* runs the bulk loops and the background pool as `SCHED_BATCH` at nice 15.

| Build | Variant | Quiet p99, ms | Storm p99, ms | Ratio | Last group, s | Survivor's pauses, ms in all | Its loops' wait for a core, per second run |
|---|---|---|---|---|---|---|---|
| Before peer branches | None, with a profiler | 10.2 | 65 | 6.4 | 6.4 | 559 | 0.69 |
| | Slices, nice | 10.0 | 35 | 3.5 | 6.4 | 469 | 0.39 |
| With peer branches | None | 9.4 | 60 | 6.4 | 6.8 | 478 | 0.73 |
| | Slices | 6.9 | 87 | 12.6 | 4.3 | 471 | 0.61 |
| | Slices, `MaxTenuringThreshold=1` | 9.3 | 82 | 8.8 | 4.6 | 381 | 0.61 |
| | Slices, nice, ZGC with `SoftMaxHeapSize=1g` | 6.9 | 106 | 15.3 | 5.0 | 88 | 0.44 |

The third row was its machine's first run. Its bulk writes took five times the CPU, probably for first touches of memory, so it is a poor control.

## Where the writes wait

- **For a core.** Both regions' bulk work fills most of the machine, and a write wakes about ten threads in sequence.
- **For G1.** Each surviving node pauses 4 to 11 times for about 20 ms, and a write needs all three. That is 7 to 11% of the storm, so
  these pauses alone keep the p99 above twice the quiet one.
- **Behind status queries.** In the profile, counting a written group's divergence again took about 4% of the loops' time, in steps of up to
  20,000 ranges. This was not changed.
- The load generator paused once in the six runs.

## Decisions

- Slices alone showed no gain. They are the commit "Give the shard loops and log syncs a short time slice", which a later one removes.
- Nice with slices halved the p99 in one run, and did not in a later one with ZGC. It also gives the mirror a thirtieth of a busy core,
  and its effect on the RPO was not tested. `SCHED_BATCH` without a nice value is the next thing to try.
- ZGC removed most of the pauses, but had 134 allocation stalls, and raised the survivors' resident memory from 0.9 to 1.5 GiB. Chunks
  were still heap arrays in these runs; it should be tried again without them.
