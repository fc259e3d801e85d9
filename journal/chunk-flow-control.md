# Disabling each chunk-side and job-side mechanism

*Model* is `StormModel`: the mean of three seeds, in the scenario where the mechanism matters most. *Measured* is one verified run
each of 600 groups and 5 GB in writes of 256 KiB, at 10 Gb/s and 80 ms with TLS, on tmpfs and a 32-core machine. With everything
enabled, its mean and last group took 2.00 and 6.49 s. The host was contended during the runs marked *; the same build then took 3.34 and 11.15 s.

| Disabled | Model, s | Measured: mean, last | Decision |
|---|---|---|---|
| The region's window | 400 Mb/s: mean 3.6 to 5.7, queue 0.06 to 2.9 | 2.21, 6.29 | Kept |
| `LinkDelay`'s control of it | 400 Mb/s: queue 0.06 to 0.32 | 1.98, 6.36 | Kept |
| Its minimum for each node | 32 nodes: median 2.1 to 2.5 | | Kept |
| Its gradual shrinking | No loss, and a shorter queue | | Kept: deliveries of real processes are far less even, and it was not measured there |
| Chunks of 1/32 of the window | 400 Mb/s: queue 0.06 to 0.09; a 1 MB delta 0.50 to 0.75 | | Kept |
| A shard's limit on unspent credit | No change | 2.05, 6.53 | Kept: neither has a slow source disk, whose shard would hold the window |
| Aging | 64 nodes: mean 9.4 to 9.0, last 27.2 to 27.8 | 1.98, 6.24 | Kept: it prevents starvation |
| `CriticalPath` | 64 nodes: mean 9.4 to 8.6, last 27.2 to 27.7 | | Kept for many slow flows; a candidate for deletion |
| `Bottlenecks` | 64 nodes: mean 9.4 to 9.0, last 27.2 to 28.7 | | Kept |
| Pausing background flows | A resync: 42.6 to 51.7 | | Kept |
| Lending background credit | No change | | **Deleted** |
| A transfer's window on the link | 32 nodes: last 56 to 79 | 2.49, 8.03* | Kept |
| A longer one for critical transfers | No change | | **Deleted** |
| A transfer's uncommitted bytes | No change | 2.40, 7.28* | Kept: it bounds resends. **Its own rate and latency estimates are deleted** |
| A path's uncommitted bytes | No change | | Kept: it bounds memory |
| Slow start of stripes | 32 nodes: median 2.1 to 3.3 | 1.89, 6.32; the emulator has no slow start | Kept |
| Opening stripes in advance | One group: 5.0 to 6.0 | | Kept |
| Leaving stalled transfers out of the window | No change, but no group fails in the model | | Kept |
| 16 pending chunks per shard | | 2.22, 6.71* | Kept: it is for cold disks, and tmpfs has none |
| `StagingBudget` | | 3.00, 8.37 | Kept |
| The job's window of 512 | | 2.00, 6.02; stand-down 0.41 instead of 0.48 to 0.62 | Kept: it bounds concurrent server stops, and the groups that a crash interrupts |

The limit on placement proposals is not on a resync's path, and was not disabled.

## One rate estimator

[An earlier attempt](flow-control.md) to replace the throttle's exponential average with `RateEstimator` stopped at a window of two time
constants. Of the throttle's 29 tests, windows of 2, 3, 4 and 8 fail 1, 0, 5 and 8. It now uses 3, and `DeliveryRate` is deleted. The
margin is narrow: with 4, the highest age reaches 52 s where the test allows 50.
