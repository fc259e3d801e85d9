# A comparison misses rows in ext4's fast commits (open)

Found by a model tester of 0.4.0, with `fast_commit_hides_committed_rows`. No fix has been attempted.

**Cause,** according to the tester. The scripts replay the journal with `e2fsck`, whose result differs from the kernel's for fast commits.

**Test.** None, because only a mounted file system writes such a journal.
