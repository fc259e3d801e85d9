# A node failure emptied the list of changed files

Found by a model tester of 0.4.0, with `node_failure_empties_file_list`. An ext4 disk "holds no known file system", with exit code 0.

**Cause.** `partx` and `blkid` report a read error like an absent signature.

**Fix.** After the tools have run, any failed request in `nbdfuse`'s log fails the comparison, as does an error message of `debugfs` or `xfs_db`. Every changed part without an exact list gives exit code 1, also if only the earlier snapshot is unknown.

**Test.** `ChangedFileListTest.failsWhenDiskCannotBeRead`.

**Cost.** The command does not move to another node, and must be repeated. A change on LVM, or outside the partitions, now gives exit code 1.
