# How the figures of 0.2.0 were taken

[Performance](../docs/reference/performance.md) has the figures and commands. Each set of rows ran on a new 32-vCPU machine. Time was short, so some
rows overlapped; a shared machine can only have lengthened their times.

| Rows | Build | What shared the machine |
|---|---|---|
| Random data, MariaDB | 9acaf4b7 | Nothing |
| Long pgbench | 9085a365 | Builds and tests, at a load average of 39 to 59 |
| Delay of 0 | See [peer branches](peer-branches.md) | Nothing |
| Long delay, 30 backups | eb605563 | Each other, on separate CPUs, and the cut of the storm with groups that never split |
| Half delay; the heal of that storm | eb605563 | Nothing. The host was contended in the third run of every row of this build: the vCPUs waited over 200 s, against 10 to 33 |
| SQLite, short pgbench, 600 groups of it | 8124be71 | Each other, and Ceph's set-up |
| Short pgbench at 10 Gb/s; QEMU at 400 Mb/s | 8124be71 | Each other. The build without the base ran alone |
| Custody at 400 Mb/s | 8124be71 | The run with a delay overlapped the loading of the one without |
| Ceph, QEMU and Custody without a cap | 8124be71 | Nothing |
| 600 groups at 10 Gb/s, sustained writes, p99 by second | 058ff091 | Nothing |
| One group of 5 GB | See [chunk buffers](chunk-buffers.md) | Nothing |

The build without the base always takes the first branch of `ChunkEncoder.encodeBlocks`.

## Misses

- At 10 Gb/s, short pgbench takes 27% longer with the base, by medians. The link carried 28% of the changed bytes, against 51 to 58%, so the
  base was used although the link was far from full. Probably the window's ramp counts as saturation, and the hold of 4 s then outlasts the transfer.
- The job's estimate had a worst error of 48, 57 and 79% after half the delay, 35 to 42% after 12 s, and 18 to 43% without branches.
- At 10 Gb/s with TLS, 80 ms and servers writing 20 MB/s, the stand-down takes 3.1 to 4.3 s. At 400 Mb/s it takes about 0.5 s. No run without branches isolates the cause.

## Runs without a result

All four storms with `--installation` of 0.1.0 failed in their verification: the client sends the query parameter `empty` to
`/v1/backups/query`, which 0.1.0 refuses. One run of the 5 GB group on 058ff091 reached the time limit of the whole set during its verification.

## Superseded figures

The column "0.2.0" below is a build before peer branches and native chunk buffers.

### Resync storms

[The storm benchmark](../docs/internals/storm-benchmark.md) defines the scenario and each figure. Of 4,000 groups with 30,000 thin disks (2 PB) on 3+3 nodes,
600 are split for 70 s or more while the servers keep writing. The data is incompressible, and each run verified 64,500 disks.

```sh
./custody bench storm --groups 4000 --disks 30000 --written-disks 2 --split 600 --mirrored-bytes 300MB \
    --survivor-bytes 2GB --loser-bytes 500MB --write-rate 500KB --unsplit-write-rate 1MB --reference-duration 60s \
    --cut-duration 70s --loser-write-interval 250ms --link-rate 400mbit --survivor south --rtt 40ms --seed 1 --json
```

The runs are: south survives, 40 ms, seed 1; north, 80 ms, seed 2; both, 80 ms, seed 3. The load average was 8 to 11.

| Figure | Target | 0.1.0 |
|---|---|---|
| Last fence at the NBD clients, s | 2 | 0.97, 0.97, 1.15 |
| Mean group protected, s | 5.9, 7.5, 4.4 | 4.5, 6.1, 3.5 |
| Last group protected, s | 44.7, 46.3, 24.5 | 41.7, 43.6, 22.8 |
| Never split: last group protected, s | 4.1 | 2.7, **4.4**, 3.6 |
| Oldest write that a standby lacked at the audit, s | 60 | 5.0, 5.0, 5.1 |
| Worst error of the job's estimate, % | 20 | **31**, 11, **25** |
| Write p99 in the storm, ms; over that before it | 2 times | 44, 29, 66; **3.3**, 1.8, **4.4** |

| Alternating runs | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|
| With `--link-rate 1600mbit --reference-duration 15s --cut-duration 20s`: last group; mean group, s | 12.5; 3.0 | 12.5, **14.7**, 10.8; 2.5, 2.7, 2.0 | 10.7, **21.0**, 10.7; 1.7, **3.5**, 1.7 |
| Write p99 in that storm, ms; it is 17 to 24 before it | 2 times | **2,068, 3,156, 1,364** | **64, 2,585, 426** |
| `--groups 1 --mirrored-bytes 10MB --survivor-bytes 5GB --loser-bytes 1MB --link-rate 10gbit --rtt 80ms --tls` on tmpfs, s | 5.9 | **22.3, 17.8, 16.7** | **7.5, 7.3, 7.5** |
| Its CPU-seconds per GB in the losing region | 6 | **21, 12, 12** | **17, 17, 17** |

### Peers

Eight mirrored 512 MiB disks are split, and each side writes 32 MiB to each, at the same offsets on every system. That changes
260 MB on the survivor. The systems ran one after another over loopback, with seeds 1 to 3, and all ended with the correct content.
The trace and the scripts that drive the peers are not in this repository.

```sh
./custody bench storm --groups 8 --disks-per-group 1 --disk-size 512MiB --skew 0 --mirrored-bytes 4096MiB \
    --trace writes.json --link-rate 100gbit --rtt 0ms --cold-cache --seed 1 --json    # capped: --link-rate 400mbit
```

| System | Seconds | MB transferred | CPU-seconds | The loser's writes |
|---|---|---|---|---|
| Custody 0.1.0 | 0.97, 0.92, 0.90 | 261, 261, 261 | 8.4, 8.9, 8.6 | Kept as a backup |
| Ceph 16.2 rbd-mirror | 19.96, 19.09, 16.50 | 4,556, 4,556, 4,556 | 64, 74, 73 | Lost |
| QEMU 7.2 dirty bitmaps | 1.57, 1.59, 1.71 | 507, 509, 507 | 2.1, 2.1, 2.2 | Changed blocks saved to a file |
| rsync in place, cold cache | 3.45, 3.44, 3.78 | 805, 811, 806 | 20, 20, 21 | Lost |
| Custody 0.1.0 at 400 Mb/s | 5.55, 5.52, 5.60 | 261, 261, 261 | 16, 16, 14 | Kept as a backup |
| QEMU at 400 Mb/s | 11.05, 11.09, 11.12 | 506, 507, 505 | 2.9, 3.0, 3.0 | Changed blocks saved to a file |

Ceph takes 18 to 21 times as long (target 5), and QEMU at 400 Mb/s 2.0 times (target 1.7). QEMU and rsync keep one copy a side, Ceph
three on the losing side and one on the other, and Custody three. The CPU time of QEMU's copying client is not counted.

### Needs of a node, extrapolated from 0.1.0

| To sustain 1.25 GB/s, each node needs | 3 nodes | 16 nodes | 64 nodes |
|---|---|---|---|
| Disk writes, losing region, before folding | 1,290 MB/s | 242 MB/s | 61 MB/s |
| Network in, losing region | 1,250 MB/s | 234 MB/s | 59 MB/s |
| Disk reads, surviving region | 417 MB/s | 78 MB/s | 20 MB/s |
| Cores (0.1.0, no TLS), losing and surviving region | 7.9 and 3.3 | 1.5 and 0.6 | 0.4 and 0.2 |
| Space for the deltas, beside the backups: 2 TB; 120 TB | 2 TB; 120 TB | 0.4 TB; 23 TB | 0.1 TB; 5.6 TB |

### Real machines

The link had 10 Gb/s and 80 ms. All traffic went through tunnels on the machines' own cores, which limited one pair of machines to
between 20 and 180 MB/s. The data is incompressible, and every storm ran [on the deployment](../docs/internals/storm-benchmark.md#on-a-deployment) and was verified.

```sh
OPTIONS="--mirrored-bytes 0B --link-rate 10gbit --rtt 80ms --config client.yaml ..."
custody bench storm --groups 600 --survivor-bytes 30GB --loser-bytes 2GB $OPTIONS    # 32 + 32 nodes
custody bench storm --groups 1 --survivor-bytes 2GB --loser-bytes 100MB $OPTIONS     # 3 + 3 nodes, cold page cache
```

| Seconds until protected (times the link limit) | Link limit | Target | 0.1.0 | 0.2.0 |
|---|---|---|---|---|
| Median of 600 groups | | 2 | **6.5** | **2.9** |
| Mean group | 2.0 | 4.3 | **8.9** (4.5) | **5.2** (2.6) |
| Last group | 24.0 | 71.5 | **81.7** (3.4) | 65.1 (2.7) |
| The same, with a follower of the largest group destroyed after 14 s | 24.0 | 86.4 | | 69.9 (2.9) |
| One group of 2 GB | 1.6 | 19.0 | **55.4** (35) | **46.7** (29), **30.2** (19) |

**These machines' networks, not the link, bound the last group.** The busiest replica stores 8.1 GB, and [the probe](../docs/internals/storm-benchmark.md#the-node-bound)
reached 128 MB/s there, for a node bound of 63 s. That is lenient, since the node received up to 200 MB/s from several sources.
One group gets 35 to 53% of the probe's 124 MB/s. The probe's source sends to all three replicas; through one, as Custody sends, it gets 58 to 76.

## 600 of 4,000 groups at 1.6 Gb/s, alternating with 0.1.0

Three verified runs each on a noisy host, 25e18b3c against c8096d8, in seconds from the command. Last group: 11.09, 10.01, 11.48 against
11.51, 15.12, 13.47. **Mean group: 4.20, 4.63, 5.10 against 2.43, 2.66, 4.24.** Stand-down: 3.91, 4.64, 5.55 against 1.48, 0.78, 5.13.
Branches had flowed for 2.7 to 6.1 s, and are the probable cause of the slower stand-down.
