# The bulk path, from the survivor's disk to the standby's replicas

## Problem

One transfer reached under 200 MB/s, a storm above 800 Mb/s was limited by the CPU of 8 cores, and on 64 + 64 machines the last
group took 1.85 times the link's limit.

Unless marked as a model, figures are from an otherwise idle 8-vCPU AMD EPYC virtual machine, which ran all six nodes and the link
emulator on one disk. Its speed varied by up to a factor of 2 between runs, so a single run shows only large effects. Profiles are
from `perf record -a -g`, which includes the kernel.

```sh
storm() { custody bench storm --rtt 80ms --json "$@"; }
storm --groups 1 --mirrored-bytes 10MB --survivor-bytes 1500MB --loser-bytes 1MB --link-rate 10gbit         # "one"
storm --groups 600 --mirrored-bytes 300MB --survivor-bytes 2GB --loser-bytes 100MB --link-rate 3200mbit    # "storm"
```

## Roofline

Three `dd` with `oflag=direct,dsync` wrote 0.72 GB/s together in blocks of 2 MiB, and 1.27 GB/s in blocks of 16 MiB (one run, beside
another benchmark). Three replicas on that disk therefore allow 240 to 420 MB/s: 3.6 to 6.3 s for "one", and 4.8 to 8.4 s for "storm".

A byte on the standby needs three receives, two sends, and in each of three JVMs a zeroed array, a copy into it and a copy out of
it for the disk. The primary copies it twice more for its sockets, and there are eight CRC32C passes. At the profile's 0.1 to 0.4 s
per GB for each, that is about 4 CPU-seconds per GB. "one" started at 27 to 33.

## Where the time went

| "one", standby region, of 40 CPU-s | CPU-s |
|---|---|
| Allocating page cache under `pwrite`, for 7.6 GB | 13.4 |
| JIT compilation in three new processes | 7.2 |
| Netty's pool freeing its 4 MiB chunks and zeroing new ones | 2.0 |
| Allocating arrays, mostly the first touch of a growing heap | 1.9 |
| Socket calls | 1.6 |

The first touch of a page costs about 1.8 s per GB here. We infer that the host must map it, so it may be cheaper on other machines.

## Changes

Single runs, each on top of the previous row. CPU and device writes are the standby region's.

| Change | "one": s, CPU-s, GB | "storm": last, CPU-s, GB |
|---|---|---|
| Before | 9.6 and 11.7, 40 and 49, 7.6 and 7.3 | 19.4, 92, 12.0 |
| Frames refer to heap arrays, and reach the socket in 256 KiB slices | 11.6, 51, 7.3 | not run |
| [Around the log](link-trade-offs.md#bulk-deltas-through-the-log-or-around-it) | 8.5, 30, 4.7 | 20.9, 87, 9.4 |
| At most 20 MiB uncommitted in a shard; bulk bytes do not lengthen the log; writes of up to 8 MiB | 7.7, 29, 4.7 | 13.9, 53, 6.2 |
| Unrelated changes to pacing and the event loop | 7.0, 26, 4.6 | 15.1, 61, 6.4 |
| A transfer's window of 56 MiB, not 32 | 6.7, 26, 4.7 | no effect expected |

- The slices took the pool's chunks from 2.0 to 0.4 CPU-s and the primary's loop from 5.5 to 4.8, and gained no time by themselves.
- Going around the log did nothing for the storm at first. The standby was slower than the link, and logged all that arrived, up
  to 480 MiB a shard. Those entries left the 64 MiB cache, were read back on the event loop (4.3 CPU-s), and were copied to archives
  by checkpoints (3.8 CPU-s). Their bytes also forced the reclaim of the older log (10 CPU-s). The three parts of that row were not
  timed separately.
- A trace showed the 32 MiB window always full at 270 MB/s. With 56 MiB the chunks wait for the standby's commits instead, and the
  rate rises from 220 to 330 MB/s as the code is compiled.
- A threshold of 1 MiB instead of 4 for going around the log took the storm from 13.9, 12.0 and 11.6 s to 10.5, 11.6 and 12.2 s, and
  saved 0.7 GB of writes. The ranges overlap, and each further file is a sync in front of the servers' writes, so it stays at 4.
- The queue of waiting chunks first had no bound while a standby could not commit, because its sender kept starting again. A review
  found that.

The first row's build against the last row's, in three alternating runs:

| | Before | After |
|---|---|---|
| "storm": last group, s; the link's limit is 5.0 | 19.7, 19.3, 17.3 | 12.0, 12.3, 11.5 |
| Mean group, s | 4.62, 4.57, 3.52 | 3.91, 4.10, 4.01 |
| Standby's CPU-s | 87, 85, 72 | 48, 49, 45 |
| "one" with `--tls`, s | 9.36, 9.06, 9.13 | 8.36, 8.79, 7.83 |
| Standby's CPU-s | 37, 37, 37 | 33, 37, 32 |

With TLS the gain is only a tenth. The standby's primary decrypts each byte once and encrypts it twice, all on one event loop.

With SIGKILL of the standby's primary 3 s into "one", it took 9.0 s and sent 73 MB again. The storm at 800 Mb/s took 21.7 s, 24.0 s
with a standby node killed, and 21.9 s with a surviving one killed. Each is one run, and was verified.

## The tail on 64 nodes

A model with the production scheduler and send windows reproduced the real storm: 600 groups, 75 GB, sigma 1, flows limited to
30 MB/s, a FIFO link of 1.2 GB/s and 80 ms. It took 102.5 s, where the machines had taken 110.9. The limit is 62.5 s.

| *Model*, mean / last, s | Flows of 30 MB/s | Flows of 100 MB/s |
|---|---|---|
| Before | 19.1 / 102.5 | 17.8 / 70.8 |
| `link_rate` just below the link's, so that it has no queue | 18.3 / 105.0 | 16.7 / 69.0 |
| The scheduler assumes 30 MB/s for a flow, not 150 | 19.4 / 81.0 | 18.6 / 62.9 |
| Both | 18.7 / 64.2 | not run |
| It assumes 30 MB/s, and a critical flow's window starts at 8 MiB, not 2 (chosen) | 19.6 / 64.2 | 18.7 / 62.7 |

The first guess was the queue alone. A full link delays receipts by 400 ms, and a flow's window holds 200 ms of them, so each flow
gets its initial 2 MiB per 200 ms, or 10 MB/s. That matters only once the large flows start early enough.

The assumed rate falls with the node count, and is unchanged up to 12 nodes. An estimate from observed rates was not built: on a
full link a flow shows its share, not its limit. The price is the mean when flows are faster than assumed. With sigma 2 and
100 MB/s it rose from 7.1 to 9.7 s, while the last group only went from 110.9 to 107.2 s, because the largest alone needs 86 s.
`LargeRegionTest` keeps the model. **None of this has been run on real machines.**

## What remains

- "storm" still saturates 8 cores. Of about 100 CPU-s in both regions, JIT compilation takes 22, and the survivor's reclaim of the log
  that the benchmark has just filled takes 5 to 10. With `-XX:TieredStopAtLevel=1` one run took 11.1 s, not 13.9, and its mean 3.5 s,
  not 5.7. The event loops' 30 s have no item above 2 s.
- One transfer keeps the standby primary's loop about 65% busy, and 75% with TLS. Receiving on another thread would take
  some of that. Without TLS the disk is the nearer limit here; with TLS this is the next thing to try. It was not built.
- A young generation of 128 MB, to touch fewer new pages, changed nothing: 7.6 against 7.7 s.
