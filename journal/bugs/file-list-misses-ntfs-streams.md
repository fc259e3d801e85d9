# `--files` misses NTFS alternate streams and large sparse files

A model developer found it by reading. A file with equal attributes was not listed if only an alternate stream differed, or if it had a hole that is larger than the volume. The exit code was 0.

**Cause.** The extents came from `fiwalk`, which prints only the default stream. For such a hole it prints a size of 0, no extent and no error.
The first guess was a hole of over 1 GiB. That is refuted: on a larger volume, the old code passes the same test.

**Fix.** `NtfsStreams` reads every stream's extents from the master file table, and replaces the calls of `ntfscat`. `ntfsinfo` prints the same, but needs a process for each file, and Windows gives many files a stream.

**Test.** `ChangedFileListTest.listsNtfsFilesWhoseAlternateStreamsAloneDiffer` and `listsNtfsFileWhoseContentDiffersOnlyAfterLargeHole`, seen to fail. No volume from Windows was tried.

**Cost.** The table is read once more. A torn record in it makes the command exit with 1.
