# XFS with `ftype=0` had no subdirectories

Found by a model tester of 0.4.0, with `xfs_without_ftype_hides_subdirectories`. A modified file below the root directory was not listed.

**Cause.** The type came from the directory entry, which has none in this format.

**Fix.** The type always comes from the inode.

**Test.** `ChangedFileListTest.listsFileInSubdirectoryOfXfsWithoutFtype`.

**Cost.** The debugger runs twice for each level of directories.
