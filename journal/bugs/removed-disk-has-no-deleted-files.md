# A removed disk's files are not listed as deleted (open)

Found by a model tester of 0.4.0, with `removed_disk_has_no_deleted_files`. No fix has been attempted.

**Cause,** according to the tester. Disks that only the earlier backup has are never visited.

**Test.** `ChangedFileListTest`, expected to fail.
