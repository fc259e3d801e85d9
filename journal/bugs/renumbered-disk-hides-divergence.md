# A backup that differed from its fork was listed as `empty`

Found by a model tester of 0.4.0 (`renumbered_disk_hides_divergence`). After a restore in place and an apply, 1 MiB of the fork was missing from the backup, and every figure was 0.

**Cause.** Changes are listed by address. The comparison assumed that only a deletion, which erases everything, gives a disk another number.

**Fix.** A disk with another number than in the fork counts as wholly changed, and all its data is compared. A stored result whose `diverged_bytes` is below the size of those disks is from 0.4.0, and is computed again.

**Test.** `RenumberedDisksTest`. The repeated comparison of a stored result has no test.

**Cost.** Such a disk is read in full, on both layers.
