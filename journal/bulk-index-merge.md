# Merging the indexes of a large delta

## Problem

A delta had one run per checkpoint of 128 MiB, or 1,600 for 200 GiB. Each checkpoint encoded, listed and planned all of them. In a
profile at that run count, writing and completing checkpoints took over half of the samples in the store's tasks.

## Options

| Option | Verdict |
|---|---|
| Merge in tiers, for a logarithmic run count; or merge 32 runs | Not built. A run's bulk files are freed only after all of it is folded, which could exceed the volume's reserve |
| **Merge 8 runs, once** | Chosen. It writes each index twice, which adds 0.3% (calculated) |

The manifest therefore still grows, by one run for each GiB and one name for each bulk file.

## Figures

`BulkBenchmark DIRECTORY 1600 128` crosses the thresholds of 200 GiB, with one chunk in flight and a checkpoint for each. One run
each on a shared disk, at load averages of about 60 before (with a profiler) and 200 after, so the rates cannot be compared between them.
The first eighths include compilation.

| Eighth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Bytes written per byte, before | 1.03 | 1.07 | 1.09 | 1.09 | 1.11 | 1.13 | 1.14 | 1.15 |
| After | 1.03 | 1.04 | 1.05 | 1.06 | 1.06 | 1.07 | 1.07 | 1.07 |
| CPU-s per GB, after | 29 | 16 | 13 | 12 | 11 | 10 | 11 | 11 |
| MB/s, after | 20 | 30 | 40 | 40 | 60 | 40 | 60 | 30 |
| Live heap after, MiB | 14.9 | 14.0 | 13.9 | 13.4 | 13.5 | 14.8 | 15.5 | 13.2 |

The excess over 1 includes manifests and the other group's writes, which are not scaled down. The driver covers one receiving
store; the sender of such a delta was not measured.
