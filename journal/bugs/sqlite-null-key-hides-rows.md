# Rows with NULL in their key are merged (open)

Found by a model tester of 0.4.0, with `sqlite_null_key_hides_rows`. No fix has been attempted.

**Cause,** according to the tester. The comparison assumes that a primary key is unique, which SQLite does not enforce for NULL.

**Test.** `SqliteRowChangesTest`, expected to fail.
