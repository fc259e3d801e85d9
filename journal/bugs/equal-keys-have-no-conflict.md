# Equal keys in different spellings show no conflict (open)

Found by a model tester of 0.4.0, with `equal_keys_have_no_conflict`. No fix has been attempted.

**Cause,** according to the tester. Keys are compared as text, without the column's collation.

**Test.** `SqliteRowChangesTest`, expected to fail.
