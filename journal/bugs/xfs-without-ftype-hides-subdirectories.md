# Subdirectories are skipped on XFS with `ftype=0` (open)

Found by a model tester of 0.4.0, with `xfs_without_ftype_hides_subdirectories`. No fix has been attempted.

**Cause,** according to the tester. The lister relies on a file type that those directory entries lack.

**Test.** `ChangedFileListTest`, expected to fail.
