# The link coordinator at 100 Gb/s

## Problem

For every chunk, the coordinator scanned all shards once for each traffic class, and once more for the first request. Its one thread
therefore did work in proportion to the link's rate times the node count, and needed more than a core at 100 Gb/s with 128 nodes and small requests.

## Options

| Option | Verdict |
|---|---|
| Grant a whole request at once | Does not help small requests, which are the worst case |
| Heaps that persist between rounds | Every report would have to update them, and there are about as many reports as grants |
| A heap for each class, built in each round (chosen) | One scan every 4 ms. Ties break as before, so the grants are the same |

`CoordinatorBenchmark`, among the service module's test classes, measured the allocator's thread in simulated time, on a loaded machine. Each cell has the cores of three passes in one JVM.

| Nodes; Gb/s; request | Scans | Heaps |
|---|---|---|
| 64; 10; 8 MiB | 0.04, 0.03, 0.04 | 0.04, 0.03, 0.03 |
| 64; 40; 8 MiB | 0.06, 0.05, 0.06 | 0.03, 0.03, 0.03 |
| 128; 100; 8 MiB | 0.21, 0.21, 0.23 | 0.06, 0.07, 0.07 |
| 64; 10; 128 KiB | 0.07, 0.10, 0.10 | 0.04, 0.04, 0.03 |
| 64; 40; 128 KiB | 0.23, 0.30, 0.30 | 0.05, 0.05, 0.05 |
| 128; 100; 128 KiB | 0.93, 1.41, 1.24 | 0.11, 0.11, 0.11 |

The target was 0.3. The figures leave out the shard loops of the coordinator's node, which decode up to 51,200 reports a second and encode as many grants. That was not measured.
