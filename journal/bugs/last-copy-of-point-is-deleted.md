# Two deletions each relied on the other copy of a point

A model tester of 0.4.0 found it, with the script `last_copy_of_point_is_deleted`. Both commands, and the console, said that the peer keeps its copy.

**Cause.** A delayed deletion did not count as a deletion.

**Fix.** The peer reports such a copy as not kept, and the API shows `deletion_pending` for the prompts.

**Cost.** None.

**Tests.** `PointRetentionTest.countsADelayedDeletionAsNoCopy`.
