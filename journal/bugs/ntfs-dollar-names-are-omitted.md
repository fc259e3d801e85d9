# NTFS names that start with `$` were omitted

Found by a model tester of 0.4.0, with `ntfs_dollar_names_are_omitted`. Three changed files gave no row.

**Cause.** `fiwalk -I` skips such names in every directory.

**Fix.** System files are recognized by their record number, or by being in `$Extend`. `fiwalk`'s escapes are undone. Its times have whole seconds, so a small file whose record differs is compared with `ntfscat`.

**Test.** `ChangedFileListTest.listsNtfsFileWhoseNameStartsWithDollarSign`.

**Cost.** The recycle bin's files are listed. Each such small file costs two processes.

**What failed.** With `icat`, 600 files whose access time had changed took 150 s.
