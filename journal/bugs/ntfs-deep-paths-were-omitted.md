# NTFS files with deep or long paths were omitted

Found by a model tester of the comparison fixes, with `ntfs_deep_paths_are_omitted`. Files below 140 directories or with a path of 5,000 characters were missing, with exit code 0. 0.4.0 has the bug too.

**Cause.** The Sleuth Kit's directory walk skips such directories without an error.

**Fix.** `NtfsLister` names the first directory beyond either limit, and the command exits with 1.

**Test.** `ChangedFileListTest.failsWhenNtfsDirectoryExceedsLimitsOfFiwalk`.

**Cost.** A changed volume with such a directory lists ranges in place of files, even if that directory is unchanged.
