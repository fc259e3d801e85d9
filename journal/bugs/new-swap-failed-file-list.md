# New swap failed the file list

Found by a model tester of the comparison fixes, with `new_swap_fails_file_list`. A blank disk that became swap gave a warning and exit code 1. c6a21799 caused the exit code.

**Cause.** `DiskComparison` exempted swap only if the earlier snapshot held swap too.

**Fix.** Swap counts as having no files on either side, like an absent or unused partition. Swap that replaces a file system or unknown content still fails.

**Test.** `ChangedFileListTest.acceptsNewSwapOnlyOnUnusedDisk`.

**Cost.** None.
