# A failing copy held writes for 3 s of every 5 s

Found by a model tester who attacked the fixes for 0.5.0, with `failing_copy_stalls_writes`. It needs read errors on both sources of a returning replica.

**Cause.** The fix of [the endless rebuild](rebuild-never-ends.md) took a failed copy for one whose log had been discarded. Each retry then started a new `CopyPacer`, which waits 3 s for progress.

**Fix.** Only a copy that has sent its last chunk starts the pacing, and a failed copy ends it.

**Test.** `RetainedLogSpaceTest.failingCopyDoesNotHoldWrites`.

**Cost.** After a failure, one more image may be wasted before the pacing starts again.
