# Neighbouring files are listed as modified with 1 KiB blocks (open)

Found by a model tester of 0.4.0, with `small_blocks_invent_modified_files`. No fix has been attempted.

**Cause,** according to the tester. Changed ranges are multiples of 4 KiB, and the bytes are not compared.

**Test.** `ChangedFileListTest`, expected to fail.
