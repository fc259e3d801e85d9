# A limit on the space of overwritten blocks

## Problem

A busy shard never folded scattered blocks. With its spare runs, it took up to 4.3 times its live data.

## Decision

Fold beyond a fraction of the base, in slices that free their input as they go, and slow the writers that outrun the folds.

| Option | Result |
|---|---|
| Slow writers by the excess itself | Not built: a long split or an imported replica would slow them for hours. The debt counts only new log |
| Rewrite the gaps between scattered blocks, so that a fold is sequential | A plain program at a density of 1/4, two runs: 30,000 to 44,000 blocks a second without, 34,000 to 54,000 with. Not worth four times the bytes |
| 256 scattered blocks per sync instead of 60, once writers are slowed | 4,100 against 3,100 and 3,200 against 2,700 writes a second. Kept; its cost in latency was not measured |
| Keep obsolete runs for reuse | Removed: they took up to 1 GiB per shard |
| A limit of a quarter, with paced deletions | Peaks of 855 and 935 MiB, for a target of 896. It is now a fifth, and deletions are unpaced while there is a debt |

## Results

`OverwriteBenchmark DIRECTORY 512 BACKUPS 60 8` corresponds to 4 GiB with the default thresholds. The three columns ran at the same time
on one shared disk, at a load average of 50 to 210, so only space and ratios mean anything. "Before" is the commit "Fold under
backups by copying overwritten blocks out". Three runs each. In the first two, a copy-out could still be four slices ahead of its fold:

| | Before | No backup | 30 backups |
|---|---|---|---|
| Peak space, MiB | 1,445; 1,673; 1,682 | 831; 825; 828 | 1,495; 1,546; 1,629 |
| Its target | 896 | 896 | 1,879; 1,922; 1,930 |
| Growth after the last write, during the verification, MiB | 141; 0; 0 | 0; 0; 0 | 17; 53; 1 |
| Writes a second | 6,900; 11,000; 15,900 | 5,500; 9,300; 13,900 | 5,800; 9,600; 13,700 |
| Slowest second / median | 0.36; 0.36; 0.41 | 0.33; 0.41; 0.32 | 0.23; 0.45; 0.52 |
| Cached reads a second, one thread | | 18,100; 18,400; 19,600 | 18,300; 19,000; 18,200 |
| Bytes written per byte | 2.5; 2.6 | 2.7; 2.8 | 3.3; 3.2 |

The limit costs a saturating writer 13 to 20% here. Where several replicas share one disk's random writes, it will cost more.

## Mistakes

- The end of a slice first credited the fold's whole input, so no debt accumulated. The simulated disk is too fast to show that. The benchmark did.
- With backups, space rose again about a minute after the last write, when copy-outs ran four slices ahead of their folds. Delaying the log's
  reclaim made that worse, and ordering it after the folds changed nothing. The lead is now two slices.
