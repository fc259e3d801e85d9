# Repairing a damaged index or checksum page by its range

## The problem

One damaged checksum page, which covers 2 MiB, cost a copy of the whole replica: 5.6 hours with two copies for 20 TB at 1 GB/s (extrapolated).
Block repair cannot help, because it validates a peer's block with the very checksum that is lost.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Recompute the checksums from the local data | It would hide damaged data, and cannot restore an index |
| Rewrite the page in place from a peer's blocks, while the replica stays in sync | It races with folds. Replicas fold independently, so no peer knows which addresses a run had |
| Compare hashes to find the run's addresses | It reads both replicas in the whole range, which is most of the copy's cost |
| **An incremental copy that also replaces the range in every layer** | Staging, resuming and the atomic installation exist already |

## The design, and two steps that were not needed

The exception carries the range, the replica's durable state collects the ranges, and the basis names them. The root's new run covers the whole
range, with zeroes for its gaps, so it hides the base until a fold has overwritten the page. A new replica treats its root's runs as partly folded,
so that fold does not trust the old entries.

- **Splitting runs.** The plan was to cut each run in two. Exact block counts for the parts need a scan of the run's indexes, and inexact ones count a run twice.
  A run now just lists its excluded ranges. The installation reads nothing, and the next rewrite drops the blocks.
- **Converting received runs to undo runs** was called the hard part, because only the trunk's two ends could have runs. That invariant was stronger than
  needed. A trunk layer's runs must only avoid the addresses of its descendants' undo runs, and the exclusion ensures that. Copy-outs already start at
  the highest layer with runs. One `if` in `LayerSources` became a loop.

A full copy also cured all the damage that nobody had found. So the scrub now continues after a damaged range, and in the repaired replica. Damage that
recurs in a replaced range, or over 128 ranges, causes a full copy.

## Results

Counted in `RangeRepairTest`, for a replica of 2,080 blocks in three layers, with segments of 4 blocks.

| Damage | Before | Now |
|---|---|---|
| One unreadable checksum page | 2,080 blocks | 544 |
| Two overwritten pages | 2,080 | 1,056 |
| One segment index of an undo run | 2,080 | 12 |

`IncrementalCopyTest` replaces random ranges during its interrupted copies, and matched the reference in 300 seeds. `model/repair.pml` has no ranges.
`FlippedBitIT` waited for the damaged checksum file to be deleted by a full copy. It now waits for the flipped byte to be restored in that file.

## Limits

A segment of 256 scattered blocks spans a wide range, at worst the whole group, and a damaged fence page costs the range of its run.

## Two bugs beside it

- **The only replica was not copied.** A replica that was marked as damaged repaired no block, so it never learned that the block under its damaged checksum
  was lost, and each export failed there. Images with unreadable ranges go only to empty replicas, so an outdated member never joined and writes stayed blocked.
  A replica whose damage is limited to ranges now still asks its peers (`RepairTest.onlyReplicaWithDamagedChecksumEntryIsCopied`).
- **`group rebuild` went through the queue of damage reports,** which drops reports beyond 10,000, and delivers them in a later task, possibly after a
  checkpoint has captured the entry. The order now marks the replica while its entry is applied.
