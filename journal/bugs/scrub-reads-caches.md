# The scrub read caches, and forgot its position

**Found by** an independent, model-run test of storage and replication (row L14), and in the documents' own limits (S5).

**How it showed.** A flipped bit in a run's index was not reported on any of three nodes, and the backup was lost at their restart.
A node that restarted more often than `scrub_interval` was never scrubbed.

**Cause.** The scrub read through the index cache and the page cache, never looked at the manifest, and began a new pause at each start.

**Fix.** Each pass has an empty index cache of its own, reads with `O_DIRECT`, and ends with a checkpoint that rewrites the manifest. The file
`scrub` holds the end of the last pass, or the position in the current one.

**Cost.** The scrub's reads always reach the device. One small sync every 3 s during a pass.

**Test.** `ScrubTest`, and `FileVolumeTest.readsUnalignedAndUnsyncedRangesWithoutPageCache`.
