# Writing a bulk delta concurrently, and only once

## Problem

One job wrote and synced a shard's bulk data and then its log. A transfer used one core, and every other group's write waited for
it. Above 64 GiB, compactions copied a delta during its own transfer. While a replica was absent, checkpoints copied it to archives.

All figures are measured with `BulkBenchmark`: one shard, 48 chunks of 1 MiB in flight, and another group that writes single blocks.
The 32-vCPU machine was shared, at load averages of 11 to 65. CPU time includes generating the chunks, and JIT compilation.

## Concurrent jobs

| | Before | 8 jobs of 4 MiB |
|---|---|---|
| tmpfs, 3,200 MiB, three alternating runs: GB/s | 0.68, 0.65, 0.91 | 1.41, 1.37, 2.23 |
| The other group's median write, ms | 56, 62, 46 | 5.6, 5.2, 2.9 |
| Its p99, ms | 132, 126, 77 | 60, 67, 37 |
| CPU-s per GB | 2.2, 2.2, 2.5 | 2.6, 2.5, 2.5 |
| Virtual disk, 2,400 MiB, one run: GB/s | 0.56 | 1.06 |
| The other group's median and p99, ms | 70, 159 | 17, 40 |

Just after that run, one `dd bs=4M oflag=direct,dsync` wrote 1.1 GB/s to the disk and 1.7 GB/s to the tmpfs.

We expected the other group's latency to vanish, but on the disk it still follows the bytes in flight. Two runs each:

| Jobs | Disk, GB/s | The other group's median there, ms | tmpfs, GB/s | CPU-s per GB on tmpfs |
|---|---|---|---|---|
| 8 of 4 MiB | 0.92, 0.89 | 17, 21 | 3.1, 2.8 | 2.8, 3.0 |
| 8 of 2 MiB, which hold one full chunk (chosen) | 1.01, 0.84 | 5.8, 9.0 | 3.0, 2.3 | 3.1, 3.4 |
| 4 of 2 MiB | 0.93, 0.73 | 2.4, 3.8 | 2.1, 2.0 | 3.3, 3.5 |

An entry gets its location only when it is logged, and a checkpoint sees only logged entries. Two alternatives were rejected without
being built. Assigning locations at once would make a checkpoint wait for bulk writes, or replay their references twice. Putting a
group's ordinary entries in its bulk file while one is pending would keep a busy group there for good.

A crash now leaves a prefix of each group's changes, but no longer of the shard's. `StoreModelTest` still requires the latter of all
groups without an unsynced bulk entry.

Each job verifies its blocks. A mismatch halts the node, because the alternative of storing the block and reporting damage could
leave it wrong on all three replicas of a group that counts as protected.

## No rewrites

With `3200 64`, which crosses the thresholds of 200 GiB and has one chunk in flight. One run each, by eighth:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Bytes written per byte, before | 1.10 | 1.13 | 1.87 | 4.39 | 2.00 | 1.16 | 1.83 | 1.93 |
| After | 1.09 | 1.12 | 1.16 | 1.19 | 1.20 | 1.20 | 1.21 | 1.22 |
| GB/s, before | 0.18 | 0.24 | 0.24 | 0.22 | 0.34 | 0.32 | 0.28 | 0.30 |
| After | 0.24 | 0.29 | 0.26 | 0.25 | 0.28 | 0.30 | 0.31 | 0.27 |

A tmpfs has bandwidth to spare, so the copies cost no time here. We attribute the remaining excess to manifests and the other
group's writes, which are not scaled down; at full scale the manifests would be 0.3% (extrapolated). `BulkFilesTest` counts the
bytes by kind of file.

## Not built

- Merging indexes. A delta keeps one run per 128 MiB until it is rewritten, so the cost of a checkpoint grows with its size.
- Deriving a record's checksum from those of its blocks. The second pass reads a chunk that is in the CPU's cache.
- Direct buffers from socket to disk, and on the sender's read path. A `BlockBatch` is a heap array, so each keeps one copy.
