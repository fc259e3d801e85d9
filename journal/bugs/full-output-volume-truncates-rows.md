# A full output volume cuts the list of rows short (open)

Found by a model tester of 0.4.0, with `full_output_volume_truncates_rows`. No fix has been attempted.

**Cause,** according to the tester. `sqlite3` exits with 0 after a failed write, and nothing else sees the error.

**Test.** `SqliteRowChangesTest`, expected to fail.
