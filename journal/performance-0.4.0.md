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
