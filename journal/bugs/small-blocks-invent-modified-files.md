# Untouched files were `modified` on ext4 with 1 KiB blocks

Found by a model tester of 0.4.0, with `small_blocks_invent_modified_files`. 34 files were listed for 10.

**Cause.** Any overlap with a changed 4 KiB block counted.

**Fix.** If the attributes are equal, `FileContent` compares the bytes, after the replay of both journals. It also follows extents that have moved.

**Test.** `ChangedFileListTest.omitsUntouchedFilesOfExt4WithSmallBlocks`.

**Cost.** Those blocks are read from both snapshots, and the earlier snapshot's extents are kept in memory.
