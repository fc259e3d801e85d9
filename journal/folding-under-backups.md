# Folding under backups: undo runs

## Problem

The base held the oldest retained state and was overwritten in place, so a backup stopped all folds for good. Every resynced
group has a backup. Its live data then stayed in packed runs of two to four times its size, and a compaction needed as much free space as its output.

## Options

These were compared by reasoning. Only the last was built.

| Option | Objection |
|---|---|
| An extent map with a block allocator | Removes the copy, but replaces the format and needs an allocator's recovery |
| Copy out inside the fold, step by step | Each step's undo data must be in a durable manifest before the base changes: one checkpoint per step |
| Make the live layer the tree's root | The changes between two layers are defined by their common ancestor, and must be equal on all replicas |
| **A separate rewrite that moves runs to the root and leaves an undo run** | Chosen |

A copy-out writes only a new file and preserves every layer's content, like a compaction. The fold and its one rule, that its
inputs are in the durable root, did not change. An undo run has exactly the addresses of the writes that it replaces, so it is
also the layer's change index. The same operation with inputs and output exchanged moves the base to another branch.

The path index became unnecessary and was removed. An image of 0.1.0 is one without undo runs, so there is no migration.

The state machine names the fold target. Inferring it from the tree would have folded a splitting side's writes beside a peer
branch, and a stand-down would then have had to reverse them all.

## Cost

The first overwrite of a block after a backup costs one more read and one more write, and later overwrites cost an index lookup.
space-limit.md has the measurements. Copy-outs were first charged like scattered writes, which synced after every 60 blocks.

A copy-out waits while the root has two unfolded slices. That limit first counted a run's size, which is 16 bytes for a zero extent.
Under an erasure, the copy-outs therefore duplicated all 40 slices of a test's base before a fold freed one. Zeroes now count by their
length, and the same test needs fewer than 5 slices. The price is that such a copy-out advances by about three slices per fold.

## Testing the tests

`StoreModelTest` moves the fold target among random layers, and passed 760 seeds. `CopyOutTest` cuts the power at every change of
the volume, in both directions. Ten bugs were planted. The simulator, those two tests and their directed cases caught nine.
The tenth frees a run's consumed part before the manifest that drops it is durable. It needs a slice to end during a
checkpoint, which the model's few blocks rarely allow. `SustainedOverwritesTest` catches it with its first seed.
