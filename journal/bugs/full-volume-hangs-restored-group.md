# With full volumes, requests to a restored group hung

**Found by** an independent, model-run test of storage.

**How it showed.** The copy of a restored group did not fit. A read of its disk got no reply. Nor did a write of 512 bytes, or the trim behind it.

**Cause.** A read across copied and uncopied blocks copied them first, and so did a write to part of a block. That copy waited for space without a limit.

**Fix.** Every such read is completed from the backup, as a drill's was, and stores nothing. If the backup has a lost block in the range, each gap is read by itself.
A write asks for one block's space before its copy, so it gets `ENOSPC` like any other, and copies only that block if no more fit.

**Cost.** A read no longer copies ahead; the background copy still does. A restore is accepted whether or not its copy fits, and stays `seeding` until it does.

**Tests.** `FullVolumeCloneTest`, `LostBackupBlockTest.readsAroundReplacedLostBlocksOfRestoredGroupWithoutSpace`.
