# Measurements on an idle machine

## Problem

Timings on the shared development machine varied by more than most changes gained. The 32-vCPU figures in
[Performance](performance-0.1.0.md) therefore come from fresh, idle virtual machines, one for each batch below. The product
changed between batches.

| Batch | Newest commit | Figures |
|---|---|---|
| 1 | "Record the confirmation of the repeated write" | The first run of `bench copy` and of the skewed, unaligned and trace rows; two fairness runs |
| 2 | "Port a planted bug to JobAction" | The full storm's earlier build, alternating with `baseline`; the disk for 60 s |
| 3 | "Report the slowest write of each second of a storm" | Seed 1 of the peers' resync, and of 1,600, 3,200 and 6,400 Mb/s; the third fairness run, and the one beside a sequential writer |
| 4 | "Add skip_unchanged_blocks" | Seeds 2 and 3 of the peers and of 3,200 Mb/s; 4,800 Mb/s; 0.5 GB; kill and freeze; two `bench copy` runs |
| 5 | "Port a planted bug to the write's new branches" | The other write and read rows; seeds 2 and 3 of 1,600 Mb/s, after the sustained runs on the same disk |

The full storm's current column has the product code of batch 5, on the development machine. Batch 5 limited the free space to 49 GB
with `fallocate`. Its fairness, skewed, unaligned and trace rows (4 s each) were stopped by a limit of 300 s before they printed a
report, so only the rates in the end of their progress output are known. Whether the time went to a stall or to waiting for the mirror
between rows is unknown.

The fairness row did not finish within its time limit in batch 5, so its three runs are of the same commit on the development machine
while that was idle. Earlier builds had p99 ratios of 1.84 with mirroring, and 2.03 and 0.79 without; 1.69 beside a sequential writer.

## Superseded figures

Each is one run.

| Figure | Batch 1 | Batch 3 |
|---|---|---|
| 4 KiB random writes a second, mirror deferred | 39,100 (Ceph 12,100; `qemu-nbd` 55,600) | 70,400 |
| CPU-seconds per 1,000 of those | 0.115 (Ceph 1.37) | 0.094 |
| Depth 1, p50 and p99, ms | 0.82, 4.55 (Ceph 1.79, 4.01) | 0.89, 3.65 |
| 1 MiB sequential writes to one disk, MB/s | 448 | 274 |
| The same to eight disks | 167 | |
| Sustained writes a second, mirroring | 12,300 over 2 minutes, 8 x 512 MiB | 18,100 over 90 s, 8 x 208 MiB |
| Their slowest second over the median | 0.10 | 0.04 |
| Size of the cluster's directory afterwards, GiB | 62 | 44 |

Before large deltas bypassed the log, the peers' resync took Custody 1.29, 2.57 and 5.52 s uncapped, and 6.90, 6.22 and 5.68 s at
400 Mb/s. An earlier set of full storms had p99 ratios of 15.0, 3.0 and 10.7.

## Wrong guesses

- The sustained run alternates between about 10 s at 30,000 to 40,000 writes a second and 25 to 35 s at about 10,000. The first guess was
  that the disk sustains only 700 MB/s after a burst. Three `fio` writers that overwrote 3 GiB each held 1.2 to 1.9 GB/s for 60 s,
  while the device took only 320 to 480 MB/s in the slow phases. That was then taken to mean that the disk was idle, which was
  wrong too: batch 5 found it 98 to 99% busy in both phases, with a lag of 1 to 2 s, which rules out the lag throttle. Why the device
  alternates is not established. The host's write-back of a large footprint is a hypothesis; `fio` was not run with such a footprint there.
- The second guess was a capped link. The write benchmark's link has 10 Gb/s.
- The capacity model's CPU constants were 58 and 37 CPU-seconds per GB, from one run with TLS on a loaded machine, fixed costs
  included. The slope between two sizes on an idle machine, on a later build and without TLS, is 19 and 8.
