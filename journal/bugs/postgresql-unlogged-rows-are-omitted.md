# Rows of unlogged tables are not listed (open)

Found by a model tester of 0.4.0, with `postgresql_unlogged_rows_are_omitted`. No fix has been attempted.

**Cause,** according to the tester. The script selects only permanent tables.

**Test.** `PostgresqlRowChangesTest`, expected to fail.
