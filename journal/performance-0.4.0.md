# Measurements of 0.4.0

All on 32-vCPU AMD EPYC virtual machines, with 3+3 new JVMs on tmpfs. The names are cases of `scripts/measure-storms.sh`. Times are seconds.

## Where a database storm's time goes

One verified run each, before the new encodings. In `postgres_2gbit` the encoded bytes need 4.4 s of the link.

| Build; case | Last group | Surviving region's CPU-s: all; background; shard loops | Losing region's: the same; bulk loops |
|---|---|---|---|
| 0.3.0; `postgres_2gbit` | 8.71 | 83; 34; 22 | 143; 68; 24; 23 |
| 21381f2c; `postgres_2gbit` | 7.66 | 88; 36; 24 | 102; 23; 28; 21 |
| 21381f2c; `postgres_10gbit` | 6.40 | 82; 35; 22 | 98; 23; 27; 20 |

The nodes alone kept 22 to 25 cores busy, and a link five times as fast gained a sixth. So the machine's CPU is the limit, at 47 CPU-s/GB.
The source's background threads, which read and encode, have only a fifth of it: a faster encoder alone cannot reach 0.3 times the link limit there.

## 0.3.0 and 86f56b88

They ran alternately with seeds 51 to 53, and every run was verified. docs/reference/performance.md has the main figures. To save time, the three
slow-node cases and the fairness row ran at once, each on 8 vCPUs. That was a mistake for the stand-down, which took 2 to 3 s even without branches,
so those runs mix a slow network with a lack of CPU.

| Case | Figure | 0.3.0 | 86f56b88 |
|---|---|---|---|
| `one_group` | CPU-s, losing; surviving | 149, 64, 62; 19, 19, 18 | 67, 69, 67; 22, 22, 21 |
| `slow_node` | The same | 65, 52, 54; 42, 41, 40 | 108, 85, 95; 77, 60, 65 |
| | Heal to command; mean group | 2.5, 3.0, 2.5; 6.3, 5.3, 5.6 | 4.5, 3.1, 3.2; 10.9, 7.7, 9.5 |
| `slow_node_without_branches` | CPU-s | 62, 46, 45; 29, 28, 29 | 90, 75, 87; 54, 42, 52 |
| | Mean group | 4.1, 4.0, 3.8 | 8.5, 7.0, 8.3 |
| | Estimate's worst error, % | 44, 2, 5 | 190, 146, 228 |
| `slower_node` | CPU-s | 74, 69, 69; 54, 56, 55 | 135, 110, 118; 93, 74, 83 |
| | Stand-down | 6.7, 9.2, 15.9 | 7.7, 4.9, 8.8 |
| | Estimate's worst error, % | 14, 15, 33 | 97, 40, 88 |

**This is a regression.** The estimate's worst error in `slow_node` was 647, 325 and 298%.

The fairness row finished in all six runs, with 4 s a step, a deferred mirror and a limited network. The run that once exceeded 300 s
(journal/measurements.md) had other settings, and was not repeated, so it remains unexplained.

## Single verified runs on all 32 vCPUs

| Build; case | Stand-down; mean; last | Surviving region's CPU-s: all; background; shard loops | Losing region's |
|---|---|---|---|
| d00019a5, the parent of 86f56b88; `slow_node` | 1.44; 1.96; 8.82 | 42; 4; 20 | 70; 17; 21 |
| 86f56b88; `slow_node` | 0.81; 4.07; 9.13 | 47; 4; 22 | 66; 7; 26 |
| 86f56b88; `postgres_2gbit`, with 24.8% on the link | 2.16; 3.92; 9.35 | 91; 29; 29 | 184; 87; 39 |

With idle cores, payloads before references nearly halved the stand-down, doubled the mean group's time, and left the last group about the same.
The regression on 8 vCPUs was not traced to a commit. In the database storm the losing region's background threads took 87 CPU-s, against 23 on 21381f2c
and 68 on 0.3.0. Folds during the storm (456aba55) are a guess; no profile was taken. [The causes](chunk-size-collapse.md) were found later.

## The baseline and 041cfff3

```sh
./custody bench storm --groups 600 --mirrored-bytes 1GiB --survivor-bytes 1GiB --loser-bytes 512MiB --link-rate 4gbit --rtt 80ms --seed 41    # 42, 43
```

Each commit ran its own benchmark, alternately, on a host whose other tenants delayed the vCPUs, more so in the baseline's runs. The link needs 2.15 s.
The phase `resync` took 5.58, 3.69 and 5.20 s on the baseline, and 3.32, 3.35 and 3.30 s on 041cfff3, whose runs were verified. A wrong `jq` filter discarded
the baseline's reports. Its verification ran and logged no failure, but its result was not read.

## Rows that remain unmeasured

One session on 32 vCPUs ran 0e67e2c2 with a limit of 110 s for each step, which was too short: `servers_2gbit` alone needs 85 s.

- `incident_cold`, `incident_warm`, `servers_10gbit` and the storm with `--cold-cache` did not finish. Whether they would have is unknown. The warm reference for the last, 1 GB of `postgres` on a disk at 2 Gb/s, took 3.8 s.
- `lone_database` finished 10 of 20 runs, five at a time, which kept about 25 cores busy. The three worst (10.7, 15.1 and 21.9%) were among the first four to finish on the new machine.
  Probably the encoding budget takes starved JVMs for a slow codec. It was not examined.

## The release's figures

The sections above describe earlier builds. The performance page has these, each series on a new idle machine unless it says otherwise:

| Rows | Build | Notes |
|---|---|---|
| Burst writes and the prototype | fd538111c | A start order of 4,000 groups took 29.6, 30.4 and 29.7 s there (target 25), before two fixes. It was not timed again. |
| Sustained writes, cold reads | 82df22dc8 | Before the runs of 0.4.0, fio wrote 1,497, 1,637 and 1,606 MB/s, or 73, 96 and 89 thousand blocks a second, and read 87, 101 and 100 thousand. The fleet row failed on a wrong `--disk-size`. |
| `baseline`, peers, storms, database files | ef079f669 | The runs took twice the planned time, so the series were cut at two pairs. The vCPUs waited 314 s for the host in the first run of `baseline`, and 1,306 and 167 s in the first pair with 0.3.0. |
| Vitastor | 70221998b or shortly after | Shared machine. Random: 11.8 and 11.9 thousand a second at 88 and 61 µs, against 29.6 and 22.3 at 104 and 121 µs. Depth-1 median: 0.34 and 0.18 ms, against 3.1 and 3.9, where the load delays every hand-off. In a third pair Vitastor gave no result, and Custody had 17.1 at 160 µs. |

Four results are worse than expected, and none was traced:

- **A stand-down of 11.5 s** at 4 Gb/s with seed 72, with a mean group of 10.7 s, so nearly all groups waited. The host was not contended, and the run was verified. Its logs were not kept. The length suggests a timeout of 10 s.
- **Cold reads have 0.33, 0.58 and 0.35 of 0.3.0's rate**, where [a quarter-size log](folding-from-the-log.md) had shown 2.4 times. The row runs directly after the disks are filled, and evicts the log too.
  A guess: 0.4.0 is still folding what it deferred, and now reads that from a throttled disk. Its p99 was 7 to 15 ms, against 2 to 11. With `--sustained-disk-size 128MiB --warm-up 0s --runtime 4s --repeat 7`, which leaves nothing to fold, on a machine at a load average of 40 to 50,
  0.4.0 read 37 to 63 thousand a second (median 54), and then 0.3.0 read 43 to 65 (median 52). So the fall did not repeat there, and neither did the gain, which was measured for one disk at depth 32.
- **Sustained sequential writes** had half of 0.3.0's rate in two pairs, and three times in the third. The device took 0.5 to 1.2 GB/s in both releases' runs, at about equal bytes per byte, so the host's throttling may decide the rate.
- **The peers' workload took 2.4 s**, where 0.2.0 took 0.8 on another machine, with split mirroring and so a head start of 0.3 s.

Depth 1 had 884, 872 and 889 writes a second at 1.57 to 1.68 ms of CPU, against 1,084, 1,116 and 1,125 at 1.10 to 1.19. The device also wrote more (7.0 to 8.6 bytes per byte, against 6.6 to 6.8), so the row
may include background work from the pass before it. A profile on a loaded machine showed no extra message for a write. Its only new item above 1% was `SpaceMonitor`'s background measurement every 10 ms,
with 3.5% at 290 writes a second. That extrapolates to about 1.5% at the idle machine's rate, which did not justify staler answers near a full disk, so nothing was changed.

## The stand-down of 11.5 s did not recur

The same storm (4 Gb/s, seed 72) ran three more times on d238def0, on a shared machine at a load of about 40. It stood down in 4.6, 3.0 and 3.9 s, and was verified each time.
