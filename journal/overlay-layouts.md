# Overlay layouts: sparse, packed and sorted

## Problem

The changes above a snapshot are written once, read in address order for a delta, read at random by servers, and deleted.

## Options

All three exist in the store, so `OverlayLayoutBenchmark` (in c8096d8) runs the production code. It scatters 64 MiB of 4 KiB blocks over
64 GiB, and evicts its own files from the page cache before each read. The log that all three start from is not timed.
Three runs on a shared machine, at a load average of 38 to 55 and with a busy disk, so only large ratios mean anything:

| Layout | Write and sync, s | Delta read, s | Point read, µs | Delete, s |
|---|---|---|---|---|
| Sparse: each block at its address (the base) | 11.31, 5.24, 1.36 | 1.08, 1.89, 0.70 | 1,308; 700; 269 | 8.78, 9.89, 21.03 |
| Packed in arrival order, with an index (the log and a reference run) | 0.05, 0.05, 0.11 | 0.17, 0.17, 0.35 | 286; 129; 689 | 0.02, 0.03, 0.09 |
| Sorted (a packed run) | 0.28, 0.20, 0.41 | 0.61, 0.06, 0.29 | 2,351; 136; 1,806 | 0.02, 0.03, 0.06 |

The runs do not separate the delta reads of packed and sorted, nor any point reads. The benchmark flatters the packed
layout: its log holds one group, and readahead, which was still on for segments, fetched neighbours that were needed later.
In a shared log a cold delta costs one request per write. The disk serves 31,000 of those a second, or 128 MB/s of 4 KiB
blocks, against 1,048 MiB/s for a sorted run.

## Decision

Each layout serves the stage where it wins. New blocks stay packed in the log, which costs no copy while they are cached and
may still be overwritten. After 60 s or 528 MiB they are sorted, so a long split's delta is read sequentially. Sparse files
hold only the base, which is rarely deleted and needs no compaction. They lost on writing and deleting in every run.
