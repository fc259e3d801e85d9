# A node's failure yields an empty list of changed files (open)

Found by a model tester of 0.4.0, with `node_failure_empties_file_list`. No fix has been attempted.

**Cause,** according to the tester. `partx` and `blkid` use one exit code for an unknown format and for a read error.

**Test.** `ChangedFileListTest`, expected to fail.
