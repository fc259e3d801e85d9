# A rebuild under writes started again without end

Found by a model tester of 0.4.0 (`rebuild_never_ends`). Nine full images were installed in 135 s, and the group still had two copies.

**Cause.** The log after each image filled the volume, and was discarded together with the tracked changes.

**Fix.** The tracked changes stay while a copy is in progress, so the next image is incremental. Once a log has been lost that way, `CopyPacer` limits commits to half of what the joiner receives, until it has caught up.

**Test.** `RetainedLogSpaceTest.rebuildEndsAlthoughItsLogDoesNotFit`.

**Cost.** Such a group writes at half of the rebuild's rate, and [waits longer](queued-rebuilds-never-end.md) if the copy does not advance.

Two versions failed that test. Pacing from a copy's first confirmed chunk left a gap in which the writer changed its whole working set again. Pacing only the copies
shrank them as planned, but the writer then outran the last short log before `CatchUpPacer` had observed it for 10 s.
