# Figures of 0.2.0, 0.3.0 and early builds of 0.4.0

These left the performance page when it was restricted to the final 0.4.0. "0.4.0" here means a build from before its last fixes, and figures without a release
are those of 0.2.0. A cell lists one figure for each run, and bold marks a missed target. Unless a section names other hardware, everything shared one idle
32-vCPU AMD EPYC virtual machine with 125 GiB and one virtual disk.

## Resync storms

The storm benchmark defines each figure. The storms ran on 3+3 nodes on tmpfs, with incompressible data unless a row names other data, and all were verified.
They need such a machine: on 8 cores, the six nodes and the writing servers overload it.

### 0.4.0 beside 0.3.0

```sh
TMPDIR=/dev/shm scripts/measure-storms.sh one_group,slow_node --seed 51    # 0.3.0: --installation ITS_CUSTODY_COMMAND
scripts/run-in-private-network.sh ./custody bench write --conditions deferred --rows fairness --network-rate 1gbit \
    --repeat 1 --runtime 4s --warm-up 4s --disk-size 32MiB
```

The script defines each case. The releases ran alternately with cold nodes, and the storms with TLS and 80 ms. Times are seconds from the command.
The slow-node cases, which have 600 groups and 1 GB, and the fairness row had only 8 vCPUs each. **With incompressible data, those storms are slower in 0.4.0.**
Rows with one figure are single runs on 32 vCPUs with seed 1. Figures marked † are from a later build, which did not alternate with 0.3.0; the unmarked storms of 0.4.0 had smaller chunks.
In the marked `postgres_2gbit`, followers fetched only decoded blocks.

| Case | Figure | Target | 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| `one_group`: 5 GB at 10 Gb/s | Protected; the link needs 4.0 | 5.5 | **9.2, 6.8, 6.7** | **7.0, 6.9, 6.9** |
| `postgres_2gbit`: 600 groups, 4 GB | Last group; the link limit is 16 | 4.8 | **8.7** | **6.7, 5.6, 6.4** † |
| `slow_node_postgres`: 100 groups, 700 MB, one losing node at 400 Mb/s | Last group; uncompressed, the node needs 14 | | Not measured | 13.0, 9.2, 11.1 † |
| `servers_2gbit`: 600 groups, 3 GB, seed 62 | Last group; the link needs 12.1 | | Not measured | 12.0 † |
| | Servers' p99, over that before the cut | 2 | Not measured | **5.2** (70 ms) † |
| `lone_database`: SQLite at 100 Mb/s, five clusters at once | Link bytes, % of the changes; offline about 7.4 | 1.15 times that | Not measured | 8.2, 8.3, 8.3, 8.4, 8.4, **8.6, 8.6, 10.7, 15.1, 21.9** † |
| `slow_node` on 32 vCPUs | Stand-down; last group | | Not measured | 0.8; 9.1 |
| `slow_node`: one losing node at 800 Mb/s | Stand-down | 1.25 times that without branches | **8.7, 5.3, 6.4** | **6.2, 5.8** † |
| | Last group | | 13.1, 11.0, 11.8 | 20.9, 15.3, 14.8 † |
| `slow_node_without_branches` | Stand-down | | 1.7, 2.2, 2.0 | 3.5, 2.9, 2.9 † |
| | Last group; the node needs 10 | | 13.2, 12.7, 12.6 | 17.3, 15.1, 16.5 † |
| `slower_node`: 270 Mb/s | Interrupted resyncs | 0 | 0, 0, 0 | 0, 0, 0 |
| | Last group; the node needs 30 | | 32.2, 32.9, 30.8 | 48.9, 47.3, 44.4 |
| Fairness at 1 Gb/s, with a network queue of up to 10 ms | Light groups' median beside a random writer, ms | 5 | 2.2, 2.4, 2.3 | 2.1, 2.1, 2.0 |
| | Beside a sequential writer | 5 | **18, 19, 27** | **13, 14, 14** |

The link coordinator's thread needs 0.11 cores at 100 Gb/s with 128 nodes, where the target is 0.3. `CoordinatorBenchmark`, among the service
module's test classes, measures that in simulated time, without the encoding of messages.

### With a decision delay

```sh
./custody bench storm --groups 600 --disks-per-group 1 --mirrored-bytes 30MB --survivor-bytes 750MB --loser-bytes 150MB \
    --write-rate 500KB --loser-write-interval 1s --link-rate 400mbit --rtt 40ms --decision-delay 19500ms --await-copies --seed 1
# The last two rows: --groups 700 --split 600 --survivor north --unsplit-write-rate 3MB --cut-duration 70s --decision-delay 12s
```

The link limit is 15.0 to 15.4 s. Times are seconds from the command; add the delay for the time from the heal.
Only the first three rows have `--await-copies`, and they shared the machine with two other benchmarks. The p99's miss is mostly in the first second after the heal.

| Decision delay | Figure | Target | 0.2.0 | `--no-split-mirroring` |
|---|---|---|---|---|
| 19.5 s | South survives: last group; mean group | 5; 2 | 0.61, 0.63, 0.88; 0.54, 0.54, 0.71 | |
| 19.5 s | North survives: the same | 5; 2 | 0.54, 0.52, 1.07; 0.43, 0.44, 0.91 | |
| 19.5 s | Last backup in both regions: south survives; north | 10 | 3.7, 3.8, 4.0; 3.7, 3.2, 4.3 | |
| 7.5 s | Last group, without servers | 10.25 | 9.75, **10.31**, 8.92 | |
| 0 | Last group | 3% more | 15.71, 15.61, 15.72 | 15.72, 15.74, 15.63 |
| 12 s | Last group that never split, from the heal | 5% more | 5.00, **5.26**, **5.37** | 4.97, 4.78, 5.00 |
| 12 s | Servers' p99 from the heal to the command, ms | 25% more | **36, 37, 49** | 10.5, 7.2, 11.7 |

### At 10 Gb/s

```sh
./custody bench storm --groups 600 --disks-per-group 1 --mirrored-bytes 10MB --survivor-bytes 7GB --loser-bytes 100MB --tls --rtt 80ms \
    --link-rate 10gbit --write-sizes 4KiB,16KiB,64KiB,512KiB --write-rate 20MB --reference-duration 10s --cut-duration 1s
./custody bench storm --groups 1 --mirrored-bytes 10MB --survivor-bytes 5GB --loser-bytes 1MB --tls --rtt 80ms --link-rate 10gbit --write-sizes 1MiB --no-split-mirroring
```

| 0.2.0; 0.1.0 was not measured with these commands | 600 groups | One group | Targets |
|---|---|---|---|
| Last group, s; the link needs 5.6 and 4.0 | 7.87, 7.58, 7.07; from the heal 8.6, 8.5, 9.4 | **7.04, 7.02, 6.80** | 7.89; 5.9 |
| Stand-down; mean group, s | **3.1, 3.2, 4.3**; **2.8, 3.0, 2.6** | | 2; 2.5 |
| CPU-seconds per GB in the losing region | **20, 20, 20** | **12.6, 13.2, 12.5** | 6 |
| Servers' p99, ms; times that before the cut | 109, 81, 62; **6.4, 4.3, 2.4** | | 2 times |
| Worst error of the job's estimate, % | Too short to sample; **35, 40, 42** in the storm above with a delay of 12 s | | 20 |

### Deltas against the base

`./custody bench delta OLD NEW --rewrite-equal` resyncs the changes between two images, at 100 Mb/s and 40 ms unless a row gives `--link-rate`.
The SQLite and pgbench images hold the blocks that a database wrote to ext4; their generator is not in this repository. MariaDB's files come from
`scripts/generate-database-copies.sh`, run without `--rewrite-equal`, and were not used for tuning. Some rows shared the machine, and long pgbench ran on a loaded one.

| Changed blocks | Link bytes, %: target | 0.1.0 | 0.2.0 | Seconds (link limit) | Seconds of a build that never uses the base; target 3% more |
|---|---|---|---|---|---|
| SQLite, 181 MB | 14 | **53.6** | 11.4, 10.5, 11.1 | 2.6, 2.2, 2.1 (14.5) | |
| Short pgbench, 675 MB | 24 | **38.2** | 22.1, 22.1, 22.1 | 13.2, 13.1, 13.0 (54.0) | |
| The same with `--groups 600` | 24 | Not measured | 22.5, 22.5, 22.5 | 13.1, 13.1, 13.1 (54.0) | |
| Long pgbench, 1,533 MB, 400 Mb/s | 31 | Not measured | 25.0, 24.9, 25.0 | 11.1, 9.5, 10.7 (30.7) | |
| MariaDB, 248 MB | | 43.5 | 12.6, 12.6, 12.5 | 3.2, 3.1, 3.0 (19.8) | |
| Random, 419 MB, 400 Mb/s | | | 100.2, 100.2, 100.2 | **9.21**, 9.29, 9.18 (8.4) | 8.90, 9.37, 9.19 |
| Short pgbench, 10 Gb/s | | | 27.4, 27.7, 28.5 | 1.96, **1.80**, **1.81** (0.5) | 2.00, 1.42, 1.33 |

### Peers

Eight mirrored 512 MiB disks are split, and each side writes 32 MiB to each, at the same offsets on every system. The systems ran over
loopback with seeds 1 to 3, and all ended with the correct content. The trace and the peers' scripts are not in this repository.

```sh
./custody bench storm --groups 8 --disks-per-group 1 --disk-size 512MiB --skew 0 --mirrored-bytes 4096MiB \
    --trace writes.json --link-rate 100gbit --rtt 0ms --cold-cache --seed 1    # capped: --link-rate 400mbit
```

| System | Seconds | Times Custody's | MB transferred | CPU-seconds | The loser's writes |
|---|---|---|---|---|---|
| Custody | 0.81, 0.79, 0.86 | | 261 | 14, 12, 13 | Kept as a backup |
| Ceph 16.2 rbd-mirror | 15.35, 12.37, 26.72 | 19, 16, 31 | 4,556 | 67, 68, 63 | Lost |
| QEMU 7.2 dirty bitmaps | 2.27, 2.04, 1.63 | 2.8, 2.6, 1.9 | 506 to 508 | 2.7, 2.5, 2.1 | Changed blocks saved to a file |
| Custody at 400 Mb/s | 5.30, 5.20, 5.48 | | 296, 261, 261 | 22, 19, 20 | Kept as a backup |
| The same on tmpfs, after `--decision-delay 6800ms` | 1.39, 1.09, 0.94 | | 514, 469, 472 | 35, 26, 26 | Kept, and mostly copied to the other region already |
| QEMU at 400 Mb/s | 11.25, 11.30, 11.33 | 2.1, 2.2, 2.1; after the delay 8, 10, 12 | 505 to 507 | 3.1, 3.0, 3.1 | Changed blocks saved to a file |

Times count from the command, which follows the heal by 0.3 s where no delay is given. The peers send nothing before it. QEMU keeps one copy
a side, Ceph three on the losing side and one on the other, and Custody three. The CPU time of QEMU's copying client is not counted.

## Capacity model

A storm's last group is protected after the largest of these terms, plus a fixed delay. D is the survivors' distinct changed
bytes, R the link rate, and N the nodes per region.

| Term | Seconds | Basis |
|---|---|---|
| Link | (1.01 D / c + B) / (R - W) | c is the compression ratio, W the servers' write rate in the resync's direction, and B the backlog of the groups that never split. Framing adds under 1%. |
| Busiest node | Its bytes / one node's rate | A group has one source and three replicas, so no N divides the largest group. The probe measures the rate. |
| Disk writes, losing region | 3.1 D / (N x a node's write rate) | 0.1.0. Each replica writes a large delta once, and folds it later. A delta under 4 MiB is written twice. |
| Disk reads, surviving region | D / (N x a node's read rate) | Only the primary reads, and only changed blocks. With concurrent rewrites, 0.1.0 read up to 2.9 D. |
| CPU | D x k / (N x cores) | 0.1.0 without TLS: k is 19 CPU-seconds per GB in the losing region, and 8 in the surviving one. 600 groups add 14 CPU-seconds in each. |
| Fixed delay | Stand-down + 2 round trips | Groups overlap, so the storm pays it once. |

The model is a lower bound. For 0.1.0 it was within about 10% of most runs that the link limited, and too low by up to a factor of 2.6
on one shared or nearly full disk. **The rest of this section is extrapolated.**

At 10 Gb/s, R is 1.25 GB/s. With 2 PB changing by 2% a day, W is 463 MB/s if the resync runs in the same direction as all
other mirrors, and 69 MB/s if only the 600 resynced groups use that direction. In the first case each hour of the cut also
adds up to 1.4 TB of backlog, or 30 minutes. Without backlog, the last group of an incompressible 2 TB storm takes 27 minutes
at W = 0, 29 at 69 MB/s and 43 at 463 MB/s. For 120 TB, those are hours.
The mean group of the 2 TB storm, with its skewed sizes, takes under a tenth of the last one's time. For 600 equal groups of
200 GB it is half. Database pages at least halve all these times.

## Fleet

The fleet benchmark ran with all six nodes on one 8-vCPU machine with 32 GiB, except for the last row.

```sh
./custody bench fleet --idle 2m --json    # or: --groups 40000 --node-jvm-option=-Xmx4g; --scattered-blocks 49000000; --runbook
```

| Figure (0.1.0, except for the last row) | Target | 4,000 groups | 40,000 groups |
|---|---|---|---|
| Creation, until all are protected, s | 30 | 18, 19, 22 | 92, 141, 111 |
| `group list`, mostly the CLI's start-up, s | 1 | 0.96, **1.42**, **1.11** | 2.54, 3.31, 3.52 |
| CPU of the busiest idle node, % of a core | 5 | 4.7, **6.3**, **5.4** | 6.6, 7.5, 7.3 |
| Unforced takeover of 15% just after a cut, s | | 2.4, 2.6, 2.5 | 4.5, 6.0, 5.3 |
| Stand-down of 15%; of 90%, s | 2; 8 | 0.7, 1.0, 0.7; 3.0, 3.7, 2.7 | 3.4, 8.1, 3.6; 32.0, 45.1, 38.4 |
| Restart after SIGKILL, until ready, s | 10 | 4.5, 5.9, 5.3 | 8.8, 14.7, 12.2 |
| Peak resident memory of a node, MiB | 2,048 | 886, 914, 920 | 5,185, 5,537, 5,329 |
| Stand-down of one group with 49 million scattered blocks, s | | 0.17, 0.16, 0.18 | |
| `resync plan` of 600 split groups; `resync apply`, until all are protected, s | | 2.1, 2.7, 3.7; 4.9, 6.4, 8.3 | |
| `failover` of all groups, with at most 3.3 s of downtime each, s | | 7.2, 9.0, 9.7 | |
| Current, on 32 vCPUs with `--runbook --idle 2s --written-disks 4000`: the slowest of `backup list`, `hold`, `unhold` and `delete` of 4,000 backups, s | 3 | 1.90, 1.76, 1.64 | |

## Console

`npm --prefix console run --silent bench` splits 600 of 4,000 groups on a 200 Mb/s, 40 ms link, resolves them in headless Chromium,
and checks every group's custody. In one run of 0.1.0 at a load average of 40 to 55, the page loaded in 0.4 to 1.0 s, and filtering, sorting or
selecting took 18 to 65 ms. It showed all 600 stood down 3.7 s after Apply, and protected after 16 s, where the link needs 13.6 s.

## Overload

In the overload benchmark, writers offer three times the link's rate under an RPO of 60 s. It ran on 8 vCPUs.
The link has 48 Mb/s and 40 ms. Every run was verified, kept the link full, and was `protected` in every status sample.

```sh
./custody bench overload --duration 35s    # or: --scenario link_drop --duration 50s; --scenario resync --heavy 1 --link-rate 12mbit --duration 5s
```

| Scenario (0.1.0) | Lag at the cut, s | Highest age, s | Worst heavy latency, s | p99 of light writers; of controls, ms |
|---|---|---|---|---|
| `steady` | 10.3, 19.2, 10.5 | 20.7, 21.1, 20.0 | 0.3, 0.3, 0.3 | 16, 21, 22; 15, 27, 24 |
| `link_drop` | 14.4, 21.7, 51.0 | 41.1, 42.4, 59.2 | 1.0, 1.5, 1.8 | 8, 8, 8; 7, 10, 7 |
| `resync` | 33.6, 33.9, 33.7 | 33.7, 33.9, 33.8 | 0.3, 0.2, 0.2 | 112, 11, 14; 87, 11, 13 |

In one run of 0.4.0 on a loaded machine, `--data postgres --link-rate 24mbit --rpo 20s --duration 50s` mirrored 2.97 times the link's rate, where 3 were offered and are the target.
It used 75% of the link, and the highest age was 4.7 s.

## Node failures

With 0.1.0 on 4+4 nodes at a load average of 55, another controller was elected 5.2, 5.9 and 6.1 s after a SIGKILL, and 4.9 and 5.5 s after a SIGSTOP.
After a SIGKILL of all nodes, one was ready 5.9, 5.8 and 5.3 s after its first log line. On 3+3 nodes, a wiped node's 4,000 replicas were rebuilt in 4.6 s.

## Rolling restart

The fleet benchmark's last step restarts a node that has a replica of every group. With 0.1.0 and 4,000 groups, each run's slowest write took
0.3, 1.2 and 0.9 s from the signal until the node was in sync again. With 40,000 groups it took 2.2, 2.3 and 3.0 s.

## NBD

The write benchmark ran on three durable replicas that share one disk, without TLS. Except in the sustained rows, **the disks fit in the log**,
so these rates hold only for a burst.

```sh
./custody bench write --conditions deferred --disk-size 16MiB --warm-up 20s --runtime 3s --repeat 1 \
    --rows depth1_write,random_write,sequential_write    # and with --installation
```

| Alternating runs | 0.3.0 | 0.4.0 | A prototype that only replicates and logs | 0.4.0 over the prototype | Target |
|---|---|---|---|---|---|
| 4 KiB random writes, thousands a second | 51, 51, 68 | 53, 61, 74 | 82, 105, 96 | 0.63 | |
| Their CPU time over the region, µs | 123, 119, 103 | 123, 118, 104 | 53, 45, 46 | **2.6** | 1.5 |
| Depth-1 write, p50 ms (the prototype's is a mean) | 1.02, 1.19, 0.97 | 1.25, 1.20, 0.99 | 0.65, 0.58, 0.64 | **1.9** | 1.1 |
| 1 MiB sequential writes to one disk, MB/s | 311, 371, 429 | 346, 486, 542 | 709, 717, 787 | **0.68** | 1.0 |
| Their CPU time, ms per MiB | 10.3, 8.1, 7.2 | 7.8, 5.9, 5.3 | 3.4, 3.3, 2.9 | 1.8 | |

The host was contended during the first two pairs of runs. The fleet row and TLS have no figures from an idle machine.

No rate should be lower than in 0.3.0. For these rows, the clusters ran side by side on two disks of 16 MiB, and took turns of 2 s after 30 s of warm-up for each row.

| Median (range) of six alternating runs | 0.3.0 | 0.4.0 | Ratio | The ratio on tmpfs |
|---|---|---|---|---|
| Sequential writes through another node than the primary, MB/s | 438 (424 to 448) | 455 (410 to 471) | 1.04 | 1.29 |
| Depth-1 writes a second | 745 (713 to 877) | 760 (673 to 831) | 1.02 | **0.94** |
| Their CPU time over the region, ms | 1.58 (1.44 to 1.67) | 1.77 (1.50 to 2.00) | **1.12** | **1.16** |

In the following runs, reads came from the page cache. The peers ran on the same machine: Ceph 16.2 with three replicas, `qemu-nbd` 7.2 with one copy and `directsync`, and `nbdkit file`.

```sh
./custody bench write --conditions deferred --warm-up 40s --rows depth1_write,random_write,random_read,sequential_read
./custody bench write --conditions deferred,split --rows random_write --runtime 3s
./custody bench write --conditions deferred --rows kill,freeze --repeat 1; ./custody bench write --rows fairness
```

| Workload | Custody 0.1.0 | Compared with | Ratio of medians | Target |
|---|---|---|---|---|
| 4 KiB random writes, 8 disks at depth 32, thousands a second | 61.5, 61.4, 70.5 | Ceph: 11.2, 9.0, 8.0 | **6.9** | 8 |
| | | `qemu-nbd`: 52.5, 47.9, 46.0 | **1.3** | 4 |
| CPU per write, over the region, µs | 117, 106, 94 | Ceph: 1,510, 1,860, 2,000 | **1/18** | 1/20 |
| Depth-1 write, p50; p99, ms | 0.95, 1.07, 0.80; 4.4, 3.7, 2.3 | Ceph: 2.01, 2.34, 2.44; 4.8, 5.6, 5.3 | **0.41**; **0.69** | 0.33 |
| 4 KiB random reads, thousands a second | 352, 346, 407 | `nbdkit`: 152, 151, 151 | 2.3 | 0.8 |
| 1 MiB sequential reads, one disk, MB/s | 1,933, 1,758, 2,076 | `nbdkit`: 1,142, 2,638, 2,391 | 0.81 | 0.8 |
| Random writes during a split, thousands a second | 65.7, 54.5, 57.6 | `deferred`: 20.1, 61.1, 60.6 | 0.95 | 0.85 |
| p99 of light groups beside a random writer; a sequential one, ms | 16 to 23; 47 to 53 | Alone: 4.4 to 6.8 | **3.5**; **8.2** | 2 |
| Longest stall at peak load: SIGKILL of a node; SIGSTOP of the controller, s | 2.10, 2.15, 2.07; 2.21, 3.86, 3.21 | | | 3; 5 |

Random writes are bound by the shared disk, which receives 4.5 to 4.9 bytes for each one written.
CPU and depth-1 latency go to socket calls and thread wake-ups.

### Sustained writes

These rows outgrow the log, with the mirror on and six replicas on one disk. Both builds had **a quarter of the log's size**, because the host throttled larger runs;
in a checkout, `journal/folding-from-the-log.md` has the method. At full size, 0.4.0 is not measured. The limit is the disk's measured rate over the copies that it must write.

| Three alternating runs, 32 vCPUs | 0.3.0 | 0.4.0 | Over the limit | Target |
|---|---|---|---|---|
| Sequential, MB/s | 160, 140, 123 | 232, 221, 218 | **0.72 to 0.76** | 0.9 |
| 4 KiB random, thousands a second | 11.7, 9.6, 9.7 | 15.3, 14.5, 14.2 | **0.54 to 0.59** | 0.85 |
| Device bytes for each byte and replica: sequential; random | 2.6 to 2.7; 2.4 to 2.6 | 1.7 to 1.8; 1.7 | | 2.1; 1.9 |
| Sequential after random, over before | 0.36, 0.47, 0.76 | 0.78, 0.75, **0.66** | | 0.7 |
| Slowest second over the median: steady; after random | 0.77 to 0.88; 0.19 to 0.66 | **0.63** to 0.88; **0.21 to 0.63** | | 0.7 |
| Cold 4 KiB reads at depth 32, thousands a second | 18, 15, 17 | 43, 41, 39 | **0.59, 0.45**, 0.66 of fio's | 0.6 |

## Storage

`StorageBenchmark DIRECTORY ROW...`, among the service module's test classes, measures one shard; its figures are single runs at a load
average of 18 to 35. `./custody bench copy --disks 4 --data 512MiB` times each copy with a cold page cache. Its limit is the time that
one thread of a plain program needs on the same disk, and the target is 0.7 of that rate.

| Row | Figure | 0.1.0 |
|---|---|---|
| `random_256m`, `random_1g`, `sequential` | Bytes written per byte, for random 4 KiB writes over 256 MiB; over 1 GiB; for new addresses | 1.28; 2.14; 1.75 |
| `groups` | 1,000 groups with 8,000 written disks: reopening the store; longest delay of the event loop | 0.64 s; 155 ms |
| `bench copy` | Seeding of 2 GiB, s; fraction of the limit | 5.85, 5.36, 5.85; 0.77, 0.99, 0.90 |
| | Replica rebuild | 2.01, 2.19, 2.08; 0.94, 1.01, 1.04 |
| | Backup export | 2.71, 3.05, 2.82; **0.695**, 0.73, 0.77 |

`OverwriteBenchmark DIRECTORY 512 BACKUPS 60 8`, beside it, overwrites 512 MiB at random for 60 s, with an eighth of each size threshold, and verifies every backup.
It ran on 6 vCPUs while storms used the others.

| 0.2.0 | No backup | 30 backups | Target for 30 |
|---|---|---|---|
| Peak space, MiB | 844, 826, 825 | 1,590, 1,635, 1,608 | 1,932 |
| Writes; cached reads, thousands a second | 38.0, 38.9, 29.4; 38.7, 37.4, 30.8 | 40.3, 41.4, 29.3; 36.4, 37.2, 29.6 | 0.9 of those without |

## The link emulator

On 8 vCPUs, `custody bench probe --topologies chain,chain --bytes 5GB --connections 12` ran three times through the
emulator at 10 Gb/s and 80 ms. It delivered 9.2 Gb/s once and 9.6 to 9.7 five times, where the last round trip allows 9.8.
Meanwhile a 50-byte message took 82 ms in the median, and 83 to 105 ms at most. With a higher cap, the emulator stops at 13 Gb/s.
