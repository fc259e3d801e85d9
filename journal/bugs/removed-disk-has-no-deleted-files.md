# A removed disk had no deleted files

Found by a model tester of 0.4.0, with `removed_disk_has_no_deleted_files`. `--files --since` listed nothing, with exit code 0.

**Cause.** Only the later backup's disks were compared, and only the later snapshot's partitions.

**Fix.** Both sides' disks and partitions are compared. `backup changes` names `removed_disks`, and `backup run` has variables for a disk that only the fork has.

**Test.** `ChangedFileListTest.reportsRemovedDisk`.

**Cost.** None.
