# A nearly full volume could never start the checkpoint that would free it

**Found by** an independent, model-run test of the last round's code; suspected before for `backup delete` (row S16).

**How it showed.** After a 32 MiB write on a small volume, no write, trim or deletion of that shard ever committed again.

**Cause.** A checkpoint waited for free space of four times the log. The log then stayed long, so the followers withheld their credit.

**Fix.** On a full volume a checkpoint retains no entry, and writes only indexes, stalled entries and the manifest. It now starts when four times
that fits. The copies that free the log check their own space.

**Tests.** `FullVolumeTest.endsBacklogOfWriteThatLeavesNoSpaceForCopyOfLog` and `freesDroppedLayerWithoutSpaceForCopyOfLog`.
