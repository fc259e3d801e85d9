# Files that were only in the XFS journal were omitted

Found by a model tester of 0.4.0, with `known_xfs_journal_hides_files`. None of eight synced files was listed, with exit code 0 and the warning that every XFS volume got.

**Cause.** Only the kernel replays that journal.

**Fix.** `xfs_logprint` tells whether either snapshot's journal holds changes, and `ntfs-3g.probe` does so for NTFS. If so, the list is marked as incomplete, with exit code 1. Otherwise there is no warning.

**Test.** `ChangedFileListTest.failsWhenXfsJournalHoldsMoreThanSuperblocks`, with a fake `xfs_logprint`, written after the fix. A journal that Windows left dirty was not tested.

**Cost.** A busy XFS or NTFS volume gives exit code 1. NTFS needs the package ntfs-3g.

**What failed.** The state `DIRTY` alone is too strict: a frozen file system has it too, with only superblocks in its journal.
