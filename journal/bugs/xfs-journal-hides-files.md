# Changes in XFS's journal are not listed (open)

Found by a model tester of 0.4.0, with `known_xfs_journal_hides_files`. No fix has been attempted.

**Cause,** according to the tester. The file system is read without a replay of its journal.

**Test.** None, because only a mounted file system writes such a journal.
