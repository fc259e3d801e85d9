# Figures of release 0.1.0

This is the performance page of that release, with its earlier builds and the `baseline` tag. "Current" means 0.1.0 here.
[Performance](../docs/reference/performance.md) has the present figures.

Unless a section names other hardware, all nodes, the link emulator and the load ran on one otherwise idle 32-vCPU AMD EPYC virtual
machine with 125 GiB and one virtual disk. Such machines differ in speed, so compare only figures from one table. A cell lists one
figure for each run, and **bold** marks a miss. Where a load average is given, the machine was shared.
The peers' resync, most link rates, the faults and the copies predate the last changes to scheduling and JVM options;
`journal/measurements.md` in a checkout names the commit behind each 32-vCPU figure.

## Resync storms

[The storm benchmark](../docs/internals/storm-benchmark.md) defines the scenario and each figure.

### The full scenario

Of 4,000 groups with 30,000 thin disks (2 PB), 600 are split for 70 s or more, while the servers keep writing. The data is incompressible.
Each run verified 64,500 disks without a mismatch.

```sh
./custody bench storm --groups 4000 --disks 30000 --written-disks 2 --split 600 --mirrored-bytes 300MB \
    --survivor-bytes 2GB --loser-bytes 500MB --write-rate 500KB --unsplit-write-rate 1MB --reference-duration 60s \
    --cut-duration 70s --loser-write-interval 250ms --link-rate 400mbit --survivor south --rtt 40ms --seed 1 --json
```

The three runs in a cell are: south survives, 40 ms, seed 1; north, 80 ms, seed 2; both, 80 ms, seed 3. The current build ran at a
load average of 8 to 11. The last two columns alternated on another, idle machine, with `--mirrored-bytes 2100MB`, which needs about 40 GB.
Their earlier build sent large deltas through the log. Targets follow each run's link limit, so theirs are up to 0.6 s higher.

| Figure | Target | Current | Earlier build | `baseline` tag |
|---|---|---|---|---|
| Last fence at the NBD clients, s | 2 | 0.97, 0.97, 1.15 | 0.73, 0.71, 0.56 | 1.34, 1.17, 0.97 |
| Mean group protected, s | 5.9, 7.5, 4.4 | 4.5, 6.1, 3.5 | 4.5, 6.2, 3.3 | 5.9, 7.2, 4.0 |
| Last group protected, s | 44.7, 46.3, 24.5 | 41.7, 43.6, 22.8 | 41.7, 43.9, 22.5 | 42.3, 45.7, 22.9 |
| Never split: last group protected, s | 4.1 | 2.7, **4.4**, 3.6 | 2.5, 3.5, 3.3 | 2.6, **6.6**, **5.8** |
| Groups that lost `protected` again | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Oldest write that a standby lacked at the audit, s | 60 | 5.0, 5.0, 5.1 | 5.0, 5.0, 21.9 | 4.8, 5.3, 5.0 |
| Worst error of the job's estimate, % | 20 | **31**, 11, **25** | 9, 5, 13 | No estimate |
| Write p99 in the storm, ms | | 44, 29, 66 | 66, 36, 48 | 428, 732, 312 |
| Write p99 before it, ms | | 14, 17, 15 | 35, 8.2, 7.0 | 58, 235, 249 |
| Their ratio | 2 | **3.3**, 1.8, **4.4** | 1.9, **4.4**, **6.9** | **7.4**, **3.1**, 1.3 |
| Link MB in both directions, for a payload of 2,020 and the other groups' writes | | 2,157, 2,171, 2,142 | 2,173, 2,191, 2,140 | 2,184, 2,192, 2,150 |
| CPU-seconds of both regions | | 233, 236, 194 | 164, 134, 138 | 203, 175, 143 |
| Disk writes of both regions, GB | | 9.4, 9.7, 7.8 | 18, 19, 14 | 24, 23, 18 |

- **The servers' p99 write latency misses its target.** The older builds' ratios under 2 have slow reference periods. In the first seconds, 4,000 groups
  exchange reports, take snapshots and answer status queries on the event loops that also serve the writes, in code that is not yet
  compiled. Later delays come from collector pauses, checkpoints and rewrites. See `journal/storm-latency.md` in a checkout.
- **The estimate misses its target in two runs, and the groups that never split in one.** The earlier build met both. The builds ran on
  different machines, and the cause was not isolated.

### Highest link rate

South survives with 2 GB diverged, over an 80 ms round trip, and no server writes. Each run verified 13,500 disks.

```sh
./custody bench storm --groups 4000 --disks 30000 --written-disks 2 --split 600 --mirrored-bytes 300MB \
    --survivor-bytes 2GB --loser-bytes 500MB --link-rate 3200mbit --rtt 80ms --seed 1 --json    # seeds 1 to 3
```

| Link, Mb/s | Last, s | Target | Mean, s | Target | CPU-seconds: losing region; surviving region |
|---|---|---|---|---|---|
| 1,600 | 10.9, 10.8, **14.4** | 12.5 | 1.7, 1.8, 2.2 | 3.0 | 47, 28, 30; 31, 21, 18 |
| 3,200 | 6.0, 6.1, **14.8** | 7.25 | 1.4, 1.5, **2.7** | 2.5 | 51, 57, 42; 29, 30, 27 |
| 4,800 | **7.0**, **8.3**, **13.3** | 5.5 | **2.33**, **2.5**, **2.7** | 2.3 to 2.4 | 48, 51, 47; 28, 26, 28 |
| 6,400 | **6.4** | 4.6 | 1.5 | 2.2 | 59; 31 |

**These two targets hold up to 3,200 Mb/s in two runs of three, and at none of these rates in all three.** At 1,600 Mb/s the job's estimate
was off by up to 31, 22 and 48%. The likely limit is the one disk: the three losing nodes
write 6.2 to 6.4 GB to it, which takes 4.4 s at the 1.4 GB/s that it gives a plain program. The slowest runs used no more CPU than the
others; their cause was not isolated. Link bytes were 1.01 times the payload in every run, and the stand-down took 0.5 to 0.7 s.

### Peers

Eight 512 MiB disks of random data are mirrored and then split. Each side writes 32 MiB to each disk, in random writes of 4 to
64 KiB at the same offsets on every system, which changes 260 MB on the survivor. For each seed, the systems ran one after another on
one machine, over loopback without added delay. Each cell lists seeds 1 to 3, and every run ended with the correct content.

```sh
./custody bench storm --groups 8 --disks-per-group 1 --disk-size 512MiB --skew 0 --mirrored-bytes 4096MiB \
    --trace writes.json --link-rate 100gbit --rtt 0ms --cold-cache --seed 1 --json    # capped: --link-rate 400mbit
```

The trace and the scripts that drive the peers are not in this repository.

| System | Seconds | MB transferred | CPU-seconds | The loser's writes |
|---|---|---|---|---|
| Custody | 0.97, 0.92, 0.90 | 261, 261, 261 | 8.4, 8.9, 8.6 | Kept as a backup |
| Ceph 16.2 rbd-mirror | 19.96, 19.09, 16.50 | 4,556, 4,556, 4,556 | 64, 74, 73 | Lost |
| QEMU 7.2 dirty bitmaps | 1.57, 1.59, 1.71 | 507, 509, 507 | 2.1, 2.1, 2.2 | Changed blocks saved to a file |
| rsync in place, cold cache | 3.45, 3.44, 3.78 | 805, 811, 806 | 20, 20, 21 | Lost |
| Custody at 400 Mb/s | 5.55, 5.52, 5.60 | 261, 261, 261 | 16, 16, 14 | Kept as a backup |
| QEMU at 400 Mb/s | 11.05, 11.09, 11.12 | 506, 507, 505 | 2.9, 3.0, 3.0 | Changed blocks saved to a file |

| The peer's time over Custody's | Target | Measured |
|---|---|---|
| Ceph, uncapped | 5 | 20.7, 20.8, 18.4 |
| QEMU, both at 400 Mb/s | 1.7 | 1.99, 2.01, 1.99 |

- QEMU and rsync keep one copy a side, where Custody keeps three.
- Ceph copies each image in full. Its pool has three replicas on the losing side and one on the surviving side, and its polling
  intervals are 1 s. Its bytes are those that the survivor's OSDs served.
- QEMU copies the union of both sides' 4 KiB bitmaps with direct I/O, through a client whose CPU time is not counted. Its cap is
  `tc qdisc add dev lo root tbf rate 400mbit burst 512kb limit 64mb`, applied after it has saved the loser's blocks.

### On 8 cores

All six nodes, the link emulator and the load shared one 8-vCPU virtual machine with 24 GB free on its one disk. Each storm had its own
machine, and such machines differ in speed by up to a factor of 2. Seeds 1 to 3 alternated with the `baseline` tag (`--installation`).
Each cell has one figure for each verified run. South survives, and no server writes to it.

```sh
./custody bench storm --groups 4000 --disks 30000 --written-disks 2 --split 600 --mirrored-bytes 300MB \
    --survivor-bytes 2GB --loser-bytes 500MB --link-rate 400mbit --rtt 40ms --cold-cache --seed 1 --json
```

| Storm | Build | Stand-down, s | Mean, s | Last, s | Link MB to north | Survivor's disk reads, GB |
|---|---|---|---|---|---|---|
| As above; link limit 40 s | Current | 0.8, 0.9, 1.1 | 4.3, 5.2, 4.9 | 41.5, 42.2, 43.4 | 2,010, 2,010, 2,009 | 5.8, 5.8, 5.5 |
| | Baseline | 3.1 | 6.0 | 40.9 | 2,007 | 5.9 |
| `--disk-size 1TiB`, 16 times as large | Current | 0.8, 0.9, 1.6 | 4.5, 5.1, 5.4 | 43.7, 41.4, 43.1 | 2,010, 2,010, 2,010 | 5.6, 5.7, 5.6 |
| 500 MB diverged, 2 GB mirrored; limit 10 s | Current | 1.0, 1.7, 1.1 | 2.4, 2.7, 2.2 | 11.6, 11.7, 12.4 | 504, 504, 504 | 1.4, 0.8, 1.4 |
| | Baseline | 2.8, 4.0, 3.8 | 3.2, 4.0, 3.8 | 10.7, 10.8, 10.9 | 502, 502, 502 | 0.7, 0.8, 1.0 |
| `--kill-after 15s` | Current | 1.3, 1.2, 1.3 | 4.9, 5.4, 5.0 | 44.5, 41.9, 42.5 | 2,010, 2,011, 2,011 | 4.5, 4.6, 4.3 |
| | Baseline | 3.5, 3.2, 2.0 | 6.4, 7.2, 6.1 | 42.0, 41.4, 41.2 | 2,009, 2,013, 2,010 | 4.9, 4.6, 4.6 |
| `--kill-after 15s --kill-side loser` | Current | 0.8, 0.6, 0.9 | 4.6, 4.9, 4.7 | **51.8**, 46.0, 46.7 | 2,034, 2,024, 2,032 | 6.0, 5.7, 5.9 |
| `--data database`, warm cache | Current | 1.0, 1.0, 0.7 | 3.7, 3.1, 3.3 | 30.4, 27.2, 25.6 | 964, 965, 964 | |
| | Baseline | 2.6, 3.1 | 5.9, 7.0 | 41.1, 44.9 | 2,008, 2,007 | |

The baseline's other nine runs failed or hung, at least four of them because one of its nodes exited.

- **Met:** the last and the mean group without a kill; link bytes of 1.01 times the payload, and 0.48 for database pages; 3 to 8 MB
  from the losing side. Disk reads follow the divergence and not the disk size; they include rewrites. No group left `protected` again.
- **A killed node** cost at most 25 MB of resent data in all. One run of six missed its limit of 1.1 times the control plus 5 s, by 1.1 s.
- **The job's estimate misses its target of 20%** in 9 of these 18 runs. Its worst error was 4 to 73% without a kill, 8 to 19% after
  one on the surviving side, and 36 to 65% after one on the losing side.
- **The last groups are slower than the link** once the volume is nearly full, most visibly for database pages, whose compressed bytes need
  19.3 s. The likely cause is that a store [slows its writers](../docs/internals/storage.md#pacing) as space runs out. With 1 GB diverged and little other
  data, two such storms took 10.8 and 10.4 s, where the link needs 9.7.

The last fence is timed at the NBD clients, while the losing sides write and the deltas flow:

| Change to the command, with a warm cache | Target, s | Current, s | Baseline, s |
|---|---|---|---|
| `--mirrored-bytes 100MB --survivor-bytes 100MB --loser-bytes 4GB --loser-write-interval 250ms` | 2 | 1.80, 1.95, 1.60 | 9.7, 6.9, 7.1 |
| `--split 3600 --survivor-bytes 256MB --loser-bytes 256MB --loser-write-interval 1s` | 8 | 5.6, 3.8, 4.6 | 6.0, 9.1, 9.6 |

The stand-down is bound by CPU. On the slowest machine, a nearly identical build missed both targets, with 5.2 and 12.2 s.
With 3,600 groups it also delays protection: the mean group took 3.7 to 6.1 s, against a target of 2.5.

With servers writing, 8 cores are overloaded during the stand-down, and the write p99 rises 10 times or more. That storm also needs
more than 24 GB with 2 GB diverged.

### Capacity model

A storm's last group is protected after the largest of these terms, plus a fixed delay. D is the survivors' distinct changed
bytes, R the link rate, and N the nodes per region.

| Term | Seconds | Basis |
|---|---|---|
| Link | (1.01 D / c + B) / (R - W) | c is the compression ratio, W the servers' write rate in the resync's direction, and B the backlog of the groups that never split. Framing adds under 1%. |
| Disk writes, losing region | 3.1 D / (N x a node's write rate) | Measured at 1,600 Mb/s and above. Each replica writes a large delta once, and folds it later. A delta under 4 MiB goes through the log, and is written twice. |
| Disk reads, surviving region | D / (N x a node's read rate) | Only the primary reads, and only changed blocks. With concurrent rewrites, up to 2.9 D was measured. |
| CPU | D x k / (N x cores) | Without TLS, k is 19 CPU-seconds per GB in the losing region and 8 in the surviving one: the slope from 0.5 GB (one run) to 2 GB at 3,200 Mb/s. A 600-group storm adds 14 CPU-seconds in each. |
| Largest group | Its bytes / one transfer's rate | A group is one ordered stream. One transfer reached 240 to 255 MB/s at 80 ms, with all nodes on 8 cores. |
| Fixed delay | Stand-down + 2 round trips | A group needs one round trip for the custody check, one for the standby's report and its first chunk, and one for the acknowledgement. Groups overlap, so the storm pays them once. |

These predictions use the measured stand-down, and 1.4 GB/s for the 32-vCPU machine's disk:

| Storm | Largest term | Predicted, s | Measured, s |
|---|---|---|---|
| The full scenario, earlier build: south; north; both | Link | 41.8; 43.7; 22.4 | 41.7; 43.9; 22.5 |
| 2 GB at 1,600 Mb/s | Link | 10.8 | 10.9, 10.8, 14.4 |
| 2 GB at 3,200 Mb/s | Link | 5.8 | 6.0, 6.1, 14.8 |
| 0.5 GB at 3,200 Mb/s | Link | 2.0 | 2.2 |
| 2 GB at 4,800 Mb/s; at 6,400 Mb/s | Disk writes | 5.1 | 7.0, 8.3, 13.3; 6.4 |
| 8 cores, 2 GB at 400 Mb/s | Link | 41.4 | 41.5, 42.2, 43.4 |
| The same with database pages, on a nearly full volume | Link | 20.4 | 30.4, 27.2, 25.6 |
| [64 + 64 nodes](#storms-on-64--64-nodes), 75 GB at 10 Gb/s | Link | 62.5 | 66 for 580 of 600 groups; 110.9 for the last |
| The same, with faults | Link | 62.6 | 131.4 |

Treat the model as a lower bound. It is within about 10% of most runs that the link limits, and too low by up to a factor of 2.6 at higher rates
on one disk, or on a nearly full one. On 64 + 64 nodes it missed the last groups, whose single transfers ran at 10 to 30 MB/s. The scheduler now starts
large deltas earlier, which has not been measured at that size.

**The rest of this section is extrapolated.**

At 10 Gb/s, R is 1.25 GB/s. With 2 PB changing by 2% a day, W is 463 MB/s if the resync runs in the same direction as all
other mirrors, and 69 MB/s if only the 600 resynced groups use that direction. In the first case each hour of the cut also
adds up to 1.4 TB of backlog, or 30 minutes.

| Incompressible data, no backlog | W = 0 | W = 69 MB/s | W = 463 MB/s |
|---|---|---|---|
| 2 TB: last group | 27 min | 29 min | 43 min |
| 120 TB: last group | 27 h | 29 h | 43 h |

The mean group of the 2 TB storm, with its skewed sizes, takes under a tenth of the last one's time. For 600 equal groups of
200 GB it is half. Database pages at least halve all these times.

To keep the link the only limit, each node must sustain:

| Per node, at 1.25 GB/s | 3 nodes | 16 nodes | 64 nodes |
|---|---|---|---|
| Disk writes, losing region, before folding | 1,290 MB/s | 242 MB/s | 61 MB/s |
| Network in, losing region | 1,250 MB/s | 234 MB/s | 59 MB/s |
| Disk reads, surviving region | 417 MB/s | 78 MB/s | 20 MB/s |
| Cores without TLS, losing and surviving region | 7.9 and 3.3 | 1.5 and 0.6 | 0.4 and 0.2 |
| Space for the deltas, beside the backups: 2 TB; 120 TB | 2 TB; 120 TB | 0.4 TB; 23 TB | 0.1 TB; 5.6 TB |

## Real machines

Each node had its own virtual machine, installed as in [Deployment](../docs/operating/deployment.md) with TLS on every port: 4 AMD EPYC vCPUs,
16 GiB and a virtual ext4 disk that wrote about 220 MB/s to new blocks. The link had a round trip of 80 ms and a cap of 10 Gb/s.
All traffic went through tunnels with an MTU of 60,000 bytes, which took one or more of each machine's cores. At any time
a few machines lost up to half of their CPU time to their hosts. Speeds vary between runs and between machines.

### Storms on 64 + 64 nodes

Each column is one run [on a deployment](../docs/internals/storm-benchmark.md#on-a-deployment) from 32 load hosts, and was verified without a mismatch.
The data is incompressible. The default `--skew 2`, whose largest group would take far longer on these machines, was not run.

```sh
STORM="--mirrored-bytes 5GB --survivor-bytes 75GB --loser-bytes 25GB --skew 1 --seed 2 --link-rate 10gbit --rtt 80ms"
custody bench storm $STORM --groups 600 ...
custody bench storm $STORM --groups 4000 --split 600 --disks 30000 --write-rate 10MB --unsplit-write-rate 20MB \
    --loser-write-interval 250ms ...
custody check record --groups 4 --duration 500s --seed 9 ...    # beside the second storm
```

| | 600 groups, no faults | 4,000 groups, 30,000 disks attached and written, 2 PB thin, with faults |
|---|---|---|
| Stand-down of 600 groups | 1.69 s | 1.54 s |
| Protected: mean (limit) | 24.3 s (14.6) | 23.3 s (14.7) |
| Protected: p50, p99 | 19.0 s, 74.2 s | 17.0 s, 81.7 s |
| Protected: last (limit) | 110.9 s (60.0) | 131.4 s (60.3) |
| Link rate while it was full, from the nodes' network counters | 1.25 GB/s | 1.2 GB/s, with packet loss |
| Disks compared with the model | 3,600 | 64,500 |

Plain TCP (`iperf3`, 64 pairs of the same machines) carried 9.91 Gb/s. The first storm kept the link full for about 55 s, and
580 of its groups were protected within 1.10 times the limit. The last took 1.85 times: one transfer reached about 30 MB/s on these
machines, and under 10 MB/s from the slowest, so a few large groups finished alone. In both storms the job's estimate of the remaining
time was absent from about 30% of the answers, and far too low for those last groups.

In the second storm south's clocks were one hour ahead, and the link lost 0.1% of its packets from 20 s after the command. At 45 to
49 s, each region had one node destroyed, and a ZooKeeper member lost power for 2 to 3 s. That member had a small volume, and led 27 or 28 groups.

| Second storm | Measured |
|---|---|
| History checker, on 4 further groups: 98,867 writes, 1.6 million reads, 98 backups | No violation; it skips [two promises](../docs/internals/testing.md#the-history-checker) here |
| Longest write stall, if the server's gateway was not destroyed | 16.6 s in one group, and at most 5.5 s in the others |
| The same, if it was | 20.5 s, of which 20 s is the client's timeout |
| From the destruction until its 190 replicas were rebuilt, with `repair_delay: 30s` | 46 s in north, 49 s in south |
| Groups that never split and lost `protected` for a time | 69 of 3,400 |
| CPU of the losing region's controller node, with its storage work: over the storm; the stand-down; the busiest 4 s | 0.74, 1.09 and 1.68 cores |
| The median node of that region: over the storm; the stand-down | 0.77 and 1.03 cores |
| Creating the 4,000 groups; until all were protected | 40 s; 80 s |

### Write throughput by region size

Each north node ran `fio` over TLS against the groups that it led, about four with one 64 MiB disk each, while they were mirrored.
A figure is the median and range of 10 s runs: three on each of three deployments of 4 nodes, two of 16, and one of 64. `fio` then
verified every block's offset and checksum. The smaller deployments had no cap but their own `link_rate` of 10 Gb/s.

| Nodes a region | 4 KiB random, depth 32, thousands a second | Of linear | 1 MiB sequential, depth 4, MB/s | Of linear |
|---|---|---|---|---|
| 4 | 30.6 (27.8 to 32.5) | | 273 (206 to 299) | |
| 16 | 99.3 (96.8 to 103.5) | 81% | 1,068 (1,028 to 1,164) | 98% |
| 64 | 301 (297 to 342) | 62% | 1,861 (1,847 to 2,037) | 43% |

At 64 nodes the link was nearly or completely full, and linear growth would need 2.0 and 4.4 GB/s of writes. Holding the RPO
then slows the writers, except for what they overwrite. Throughput with mirroring paused was not measured.

## Fleet

`custody bench fleet` starts a temporary 3+3 cluster with a 40 ms link, and creates groups of 7 or 8 thin 64 GiB disks, so
4,000 groups have 30,000 disks and 2 PB. It idles, lists the groups, writes one block to each of 30,000 disks, splits and
resyncs 15% and then 90% of the groups, and restarts two nodes. It fails unless every operation succeeds and every block
reads back. With several counts in `--groups`, it also prints each figure's growth.

```sh
./custody bench fleet --idle 2m --json
./custody bench fleet --groups 40000 --node-jvm-option=-Xmx4g --json
```

Each run had an 8-vCPU AMD EPYC virtual machine with 32 GiB, one disk and a limit of 20,000 descriptors to itself, for all
six nodes. The machines' speed varied by about half. Each cell has three runs, and a listing is the median of five. The `baseline`
tag has no such benchmark. Growth is the ratio of the medians of 40,000 and 4,000 groups, and its target is 12; the last two
columns were measured with storage format 2.

| Figure | Target | 4,000 groups | 40,000 groups | Growth |
|---|---|---|---|---|
| Creation, until all are protected, s | 30 | 18; 19; 22 | 92; 141; 111 | 6.7 |
| Listing both regions through the API, s |  | 0.17; 0.25; 0.16 | 0.93; 1.63; 1.17 | 5.8 |
| `group list`, s | 1 | 0.96; **1.42**; **1.11** | 2.54; 3.31; 3.52 | 2.7 |
| CPU of the busiest idle node, % of a core | 5 | 4.7; **6.3**; **5.4** | 6.6; 7.5; 7.3 | 1.7 |
| Slowest status query while the disks are written, s |  | 0.30; 0.31; 0.35 | 0.57; 1.33; 0.58 | 2.0 |
| Most descriptors of a node meanwhile | 20,000 | 621; 337; 331 | 316; 332; 315 | 0.4 |
| Unforced takeover of 15% just after a cut, s |  | 2.4; 2.6; 2.5 | 4.5; 6.0; 5.3 | 2.2 |
| Stand-down of 15%, until the job has finished, s | 2 | 0.7; 1.0; 0.7 | 3.4; 8.1; 3.6 | 2.5 |
| Stand-down of 90%, s | 8 | 3.0; 3.7; 2.7 | 32.0; 45.1; 38.4 | 10.9 |
| Restart after SIGKILL, until ready, s | 10 | 4.5; 5.9; 5.3 | 8.8; 14.7; 12.2 | 1.9 |
| The same, until all replicas are in sync, s |  | 6.1; 8.6; 7.5 | 24.0; 34.6; 26.5 | 2.5 |
| Peak resident memory of a node, MiB | 2,048 | 886; 914; 920 | 5,185; 5,537; 5,329 | 4.1 |

- **`group list` misses its target** in two of three runs. The API answers in 0.2 s; the rest is the command's own process,
  mostly its [start-up](../docs/reference/cli.md#start-up-time). The 4,000-group runs had the slowest of the machines; on a faster one, 14 listings took 0.69 to 0.84 s.
- **Idle CPU misses it for 6 nodes** of 18 in the second idle minute, and the median node used 4.6%. Most of it is heartbeats and timers.
  On the faster machine, 12 nodes used 2.8 to 3.8% in the third minute.
- **Creation and stand-down are bound by CPU.**
- **40,000 groups need the larger heap.** With 2 GiB, nodes stopped answering for seconds and stand-downs were refused.

On a 4+4 cluster at a load average of 55, one `node drain` of 3,000 empty replicas took 37 s.

### Plans and failover

```sh
./custody bench fleet --runbook --json
```

This splits 15% and then all of 4,000 groups, and times `resync plan`, `resync apply` with mixed survivors, the bulk backup commands and `failover`, each
from the start of the process until it exits. The groups are nearly empty. These are three runs, each with all nodes on one 8-vCPU machine.

| Command | 600 split groups | 4,000 split groups |
|---|---|---|
| `resync plan` | 2.1, 2.7, 3.7 s | 3.2, 3.4, 5.8 s |
| `resync apply`, until all are protected | 4.9, 6.4, 8.3 s | 8.3, 8.5, 11.6 s |

`failover` of all 4,000 groups took 7.2, 9.0 and 9.7 s. A group's downtime was 2.0 to 2.1 s in the median, and 3.3 s at most.

### Backups, drills and deletion

Each command was timed from its start to its exit on a 3+3 cluster with 4,000 groups and 4,000 backups, on 32 vCPUs at a load
average of 60 to 100. About 1.3 s of each figure is the start of the CLI. The single backup holds 512 MiB.

| Command | Runs | Seconds |
|---|---|---|
| `mirror pause --all`, `mirror resume --all` | 3 each | 2.2 to 3.6 |
| `drill start --all`; `drill stop --all` | 3 each | 4.1 to 6.7; 2.4 to 2.9 |
| `group delete --all` | 1 | 6.7 |
| `backup restore --as-group`, `changes`, `hold`, `unhold`, `delete` | 3 each | 1.4 to 2.0 |
| From then until the restored group is protected, on a cluster with one group | 3 | 5.5 to 7.3 |
| `backup verify`; `backup copy` | 3 each | 2.9 to 3.5; 5.0 to 5.2 |
| `backup restore --in-place`, with its copy | 1 | 8.0 |

### Scattered changes

```sh
./custody bench fleet --scattered-blocks 49000000 --json
```

During a cut, this zeroes separate 4 KiB blocks of one disk through NBD, in permuted order. It then stands that group down
after an empty one, and checks the backup's `diverged_bytes` and `differing_bytes`. Three runs on the 8-vCPU machines:

| Figure | 49 million blocks |
|---|---|
| Writing them, s | 564; 813; 654 |
| Status of the group, s | 0.003; 0.004; 0.003 |
| Stand-down, s | 0.17; 0.16; 0.18 |
| Stand-down of an empty group, s | 0.17; 0.20; 0.15 |
| From then until `differing_bytes` is known, s | 23; 29; 25 |
| Slowest status query meanwhile, s | 0.09; 0.12; 0.10 |
| Peak resident memory of a node, MiB | 896; 939; 885 |

With `--scattered-survivor`, the blocks are zeroed on the survivor instead, and the benchmark resyncs, takes over and checks 1,000
samples. In one run with `--node-jvm-option=-Xmx512m`, the resync took 38 s and 48 MB of the link, and a node's peak resident memory was 790 MiB.

## Console

The benchmark splits 600 of 4,000 groups on a 3+3 cluster with a 200 Mb/s, 40 ms link, and resolves them in headless
Chromium, keeping north for 200 and south for 400. It then checks every group's custody with the CLI.

```sh
npm --prefix console ci && npm --prefix console run --silent bench
```

The figures are from one run on 32 shared cores, at a load average of 40 to 55. It repeats the first three rows five times.

| Step | Time |
|---|---|
| Loading the page, until the overview shows both regions | 0.4 to 1.0 s |
| Filtering, sorting or selecting 4,000 groups, until the next frame | 18 to 65 ms |
| Filtering, selecting or choosing the survivor of 600 split groups | 19 to 48 ms |
| The review's dry run | 0.8 s |
| From Apply until the page shows all 600 stood down | 3.7 s |
| Until it shows all protected; the link alone needs 13.6 s for south's 325 MiB | 16 s |
| Opening the backups, jobs, nodes or audit trail | 0.10 to 0.26 s |

## Overload

`custody bench overload` starts its own local cluster. Heavy writers offer `--load-factor` (3) times the link rate, in
incompressible writes of 16, 64 and 128 KiB. Light writers of 4 KiB add 5%. Half of those are controls, whose groups have
`rpo_policy: report` and are never slowed. Each writer has its own group and one write outstanding. At the end the benchmark
cuts the link, takes over, and compares every disk with what was written. It exits with 1 if the lag found there exceeds the
RPO, or if the status understated the age.

| `--scenario` | Measured period |
|---|---|
| `steady` | From the start of the heavy writers, for a sixth of the RPO plus `--duration` |
| `link_drop` | The same, from the moment when the link silently drops to a third, after half an RPO of overload |
| `resync` | From the resync of the heavy groups, which were split for a quarter of the RPO, until `--duration` after all are protected |

| In `--json` | Meaning |
|---|---|
| `measured_lag_seconds` | The highest lag at the cut, from the writers' clocks and the standby's disks |
| `reported` | The highest lag and age in the status, polled every 0.5 s, and the samples by `protection`. A group counts from its first `protected` |
| `link_utilization` | Link bytes over capacity. `steady` and `link_drop` leave out the first sixth of the RPO |
| `heavy_writers` | For each: `bytes_by_second`, its minimum, its range in the last third (`settled_bytes_per_second`), and the worst latency |
| `light_latency_seconds`, `control_latency_seconds` | Equal, except for noise, unless light writers are slowed |
| `resync_seconds` | Until every group has been protected |

```sh
./custody bench overload --duration 35s --json                  # 6 heavy, 20 light, 20 control; 48 Mb/s, 40 ms, RPO 60 s
./custody bench overload --scenario link_drop --duration 50s --json
./custody bench overload --scenario resync --heavy 1 --link-rate 12mbit --duration 5s --json
```

Each row is one run on an otherwise idle 8-vCPU machine. Every run was verified, and every status sample was `protected`.
The `baseline` tag does not enforce the RPO.

| Scenario | Lag at the cut | Highest age | Link | Heavy writers' settled mean, kB/s | Lowest second, kB | Worst heavy latency | p99, light / control |
|---|---|---|---|---|---|---|---|
| `steady` | 10.3 s | 20.7 s | 100% | 926 to 940 | 524 | 0.3 s | 16 / 15 ms |
|  | 19.2 s | 21.1 s | 100% | 629 to 967 | 393 | 0.3 s | 21 / 27 ms |
|  | 10.5 s | 20.0 s | 100% | 865 to 1,053 | 524 | 0.3 s | 22 / 24 ms |
| `link_drop` | 14.4 s | 41.1 s | 100% | 210 to 255 | 131 | 1.0 s | 8 / 7 ms |
|  | 21.7 s | 42.4 s | 100% | 144 to 274 | 0 | 1.5 s | 8 / 10 ms |
|  | 51.0 s | 59.2 s | 100% | 170 to 200 | 0 | 1.8 s | 8 / 7 ms |
| `resync` | 33.6 s | 33.7 s | 100% | 708 | 655 | 0.3 s | 112 / 87 ms |
|  | 33.9 s | 33.9 s | 100% | 708 | 655 | 0.2 s | 11 / 11 ms |
|  | 33.7 s | 33.8 s | 100% | 708 | 655 | 0.2 s | 14 / 13 ms |

Each resync took 135 to 136 s. A second without a reply is one 128 KiB write at a share of about 100 kB/s. Six overloaded
groups took 394 and 397 s (`--scenario resync` with its defaults), because those that are protected first may take 80% of the link.

## Node failures

Each figure is one run on a local cluster. [NBD](#faults-fairness-and-uneven-traffic) has the stalls that clients see.

| Event | Nodes | Load average | Seconds |
|---|---|---|---|
| Rebuild of a wiped node's 4,000 replicas | 3+3 | 65 to 85 | 4.6 |
| SIGKILL of the controller, until another is elected | 4+4 | 55 | 5.2, 5.9, 6.1 |
| SIGSTOP of the controller: the same | 4+4 | 55 | 4.9, 5.5 |
| SIGKILL of all nodes: from a node's first log line until it is ready | 4+4 | 55 | 5.9, 5.8, 5.3 |

During 40 s of saturating `fio` writes, with all six nodes and `fio` on 2 cores, no node was wrongly suspected.

## Rolling restart

The last step of the [fleet benchmark](#fleet) sends SIGTERM to a node and starts it again, while 24 clients of another node
each write a block every 50 ms. Every group has a replica on that node, and the third node has itself just restarted. The
figures are the slowest write of each run, in seconds.

| Groups | From the signal to the exit | From then until the node is in sync |
|---|---|---|
| 4,000 | 0.3; 1.2; 0.9 | 0.3; 0.6; 0.6 |
| 40,000 | 1.0; 1.1; 1.1 | 2.2; 2.3; 3.0 |

## NBD

Measured with the [write benchmark](../docs/internals/write-benchmark.md), on three durable replicas that share one disk. Reads come from the page cache.
A ratio is that of the medians. No run had a client error, wrong data, or a failover without a fault. The first three tables had 49 GB
free, so that a store had to [give space back](../docs/internals/storage.md#pacing) once the cluster used about 38 GB.

### Beside the peers

The systems ran one after another on one machine, with eight prewritten 128 MiB disks and `fio --ioengine=nbd` (Ceph: its RBD engine)
for 6 s. Custody and Ceph mirror after each timed run. Ceph 16.2 has three replicas and deferred writes up to 64 KiB. `qemu-nbd` 7.2 writes
one copy with `directsync`, and `nbdkit file` serves the reads. The scripts that drive the peers are not in this repository.

```sh
./custody bench write --conditions deferred --warm-up 40s --rows depth1_write,random_write,sequential_write,\
random_read,sequential_read,forwarded_random_read,forwarded_sequential_read
```

| Workload | Custody | Peer | Ratio | Target |
|---|---|---|---|---|
| 4 KiB random writes, 8 disks at depth 32, thousands a second | 61.5, 61.4, 70.5 | Ceph: 11.2, 9.0, 8.0 | **6.9** | 8 |
| | | `qemu-nbd`: 52.5, 47.9, 46.0 | **1.3** | 4 |
| CPU per write, over the region, µs | 117, 106, 94 | Ceph: 1,510, 1,860, 2,000 | **1/18** | 1/20 |
| Depth-1 write, p50, ms | 0.95, 1.07, 0.80 | Ceph: 2.01, 2.34, 2.44 | **0.41** | 0.33 |
| Depth-1 write, p99, ms | 4.4, 3.7, 2.3 | Ceph: 4.8, 5.6, 5.3 | **0.69** | 0.33 |
| 1 MiB sequential writes, one disk, MB/s | 368, 338, 605 | A third of `fio` on new files: 893, 758, 613 | **0.49** | 0.8 |
| 4 KiB random reads, thousands a second | 352, 346, 407 | `nbdkit`: 152, 151, 151 | 2.3 | 0.8 |
| 1 MiB sequential reads, one disk, MB/s | 1,933, 1,758, 2,076 | `nbdkit`: 1,142, 2,638, 2,391 | 0.81 | 0.8 |
| The random reads through another node's gateway | 208, 214, 226 | Through the primary | 0.61 | |
| The sequential reads through it | 1,158, 1,240, 1,284 | Through the primary | 0.64 | |

- **Random writes are bound by the shared disk.** It receives 4.5 to 4.9 bytes for each one written, 1.2 to 1.3 GB/s, which is what 12 synced
  logs get from `fio`. Four times the rate of `qemu-nbd` would need 2.4 GB/s for the three logs alone.
- **CPU and depth-1 latency go to calls and thread wake-ups**: 10 socket calls and 11 wake-ups for each batch, where a sync takes 0.15 ms.
  See the roofline in a checkout's `journal/write-path.md`.
- **Sequential writes to one disk are bound by its primary's event loop.** The amplification is 3.5 to 3.7. Ceph wrote 473 to 536 MB/s.

### Sustained writes

The mirror and the folds run, and the disks together are larger than a node's logs.

```sh
./custody bench write --rows random_write --disk-size 208MiB --runtime 5m --repeat 1
```

| Figure | Measured | Target |
|---|---|---|
| 4 KiB writes a second, thousands | **12.5, 11.7, 11.5** | 35.8, four times Ceph's above |
| Slowest second over the median second | **0.07, 0.02, 0.13** | 0.5 |
| Seconds below half the median, of 299 | **21, 34, 22** | 0 |
| p99; slowest write, ms | 144, 156, 150; 494, 1,424, 622 | |
| Bytes that both regions wrote to the device, per byte | 14.9, 14.9, 15.4 | |

**The disk is the limit.** It takes the logs and rewrites of all six replicas, and was nearly always 98 to 99% busy after the first minute. Its rate
alternated between about 500 and 1,200 MB/s, with a period of about 40 s, and the writes followed. The mirror's lag was then at most 4 s.

### During a split, and with backups

These runs last 3 s. A split has no mirror traffic, so its writes compare with `deferred`. The rest compares with `mirroring`.

```sh
./custody bench write --conditions deferred,mirroring,split,backups --rows random_write,random_read,sequential_read --runtime 3s
```

| Workload | `deferred` | `mirroring` | Split | 20 backups | Split and backups over normal (target 0.85) |
|---|---|---|---|---|---|
| Random writes, thousands a second | 20.1, 61.1, 60.6 | 35.5, 49.0, 47.8 | 65.7, 54.5, 57.6 | 40.9, 37.9, 16.9 | 0.95, **0.79** |
| Random reads, thousands a second | 349, 366, 329 | 323, 357, 370 | 377, 357, 377 | 356, 344, 315 | 1.06, 0.96 |
| Sequential reads, MB/s | 1,540, 1,877, 1,768 | 1,787, 2,019, 2,023 | 1,851, 2,032, 2,002 | 1,800, 1,954, 1,861 | 0.99, 0.92 |

With backups the device received 8.4 to 10.4 bytes for each one written, against 6.5 to 7.8. That condition runs last, when the least space is left.

### Faults, fairness and uneven traffic

Some of these runs are of earlier builds; `journal/measurements.md` in a checkout names them.

```sh
./custody bench write --conditions deferred --rows kill,freeze --repeat 1
./custody bench write --rows fairness,skewed_write,unaligned,trace --trace cloudPhysicsIO.csv
```

| Figure | Measured | Target |
|---|---|---|
| Longest stall at peak load after SIGKILL of each node, s | 2.10, 2.15, 2.07 | 3 |
| The same after SIGSTOP, each time of the controller, s | 2.21, 3.86, 3.21 | 5 |
| p99 of light groups beside a random writer on their shard, over their p99 alone, with mirroring | **2.8, 4.0, 3.5** | 2 |
| The same beside a sequential writer | **8.2, 12.0, 7.7** | 2 |
| Zipf-distributed 4 KiB writes with mirroring, thousands a second | 37.4, 8.7, 36.1 | |
| Unaligned requests of 512 bytes to 16 KiB, thousands a second | 6.7, 14.5, 11.5 | |
| The CloudPhysics trace on one disk, thousands of requests a second | 2.8, 2.2, 1.8 | |

**Light groups miss their target while the mirror runs.** Their p99 was 4.4 to 6.8 ms alone, 16 to 23 ms beside the random writer and 47 to
53 ms beside the sequential one, and no write took more than 106 ms. The groups of a shard share each sync, and here also the disk with the standby.
With the mirror deferred, two runs of earlier builds gave 2.03 and 0.79. On a nearly full volume, a sequential writer slowed its neighbours
from 300 writes a second to 83.

## Storage

`StorageBenchmark DIRECTORY ROW...`, among the service module's test classes, measures one shard. Each figure is one run at a
load average of 18 to 35, all but the last row on a tmpfs. A write row writes 3 GiB.

| Row | Figure | Measured |
|---|---|---|
| `random_256m`, `random_1g` | Bytes written per byte, for random 4 KiB writes over 256 MiB; over 1 GiB | 1.28; 2.14 |
| `sequential` | The same for new addresses; it approaches 2 as the log is reclaimed | 1.75 |
| `reads` | CPU per cached 4 KiB read without backups; with 20 | 8.2; 8.1 µs |
| `groups` | 1,000 groups with 8,000 written disks: reopening the store; longest delay of the event loop | 0.64 s; 155 ms |

### Seeding, rebuild and export

`custody bench copy` starts its own local cluster, and times each copy from files at rest with a cold page cache. Every group
also has an unwritten 4 TiB disk. The limit is the time that one thread of a plain program needs, on the same disk, to read
the data once and to write each copy.

```sh
./custody bench copy --disks 4 --data 512MiB --json
```

| Copy of 2 GiB | Seconds | Fraction of the limit (target 0.7) |
|---|---|---|
| Initial seeding | 5.85, 5.36, 5.85 | 0.77, 0.99, 0.90 |
| Replica rebuild | 2.01, 2.19, 2.08 | 0.94, 1.01, 1.04 |
| Backup export | 2.71, 3.05, 2.82 | **0.695**, 0.73, 0.77 |

The first run is of an earlier build, on another machine.

## The link emulator

Each row is one run of 3 s through the [emulator](../docs/operating/local-cluster.md#the-link-emulator) with an 80 ms round trip, while the
machine was shared.

| `--link-rate` | Bulk connections | Delivered | Round trip of a 50-byte message, median / maximum |
|---|---|---|---|
| 10mbit | 48 | 10.00 Mb/s | 82.4 / 83.5 ms |
| 400mbit | 12 | 400.0 Mb/s | 82.4 / 84.7 ms |
| 1gbit | 12 | 999.5 Mb/s | 82.3 / 83.7 ms |
| 10gbit | 12 | 7,874 Mb/s | 82.6 / 86.8 ms |

One thread relays each direction, and that thread is the limit in the last row.
