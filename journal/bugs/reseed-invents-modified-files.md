# Every file is listed as modified after a reseed (open)

Found by a model tester of 0.4.0, with `reseed_invents_modified_files`. No fix has been attempted.

**Cause,** according to the tester. An overlap with a rewritten range counts as a change, whatever the bytes.

**Test.** `ChangedFileListTest`, expected to fail.
