# An incremental export erased a backup's lost ranges

Found by a model tester of 0.4.0, with `increment_erases_lost_ranges`. A restore in place then replaced healthy disks with the damaged copy.

**Cause.** A read cleared every known range in the span that it had scanned.

**Fix.** An incremental read clears only the extents that it returned.

**Test.** `LostBackupBlockTest.incrementalReadKeepsLossThatItDidNotRead`.

**Cost.** None.
