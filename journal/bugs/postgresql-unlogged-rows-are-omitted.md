# Unlogged tables were skipped

Found by a model tester of 0.4.0, with `postgresql_unlogged_rows_are_omitted`. Two inserts gave no row and no message.

**Cause.** The dump selected only permanent tables.

**Fix.** They are dumped. Crash recovery empties them, which would hide or invent changes, so after one the script names each that had rows or has changed, and exits with 1.

**Test.** `PostgresqlRowChangesTest.listsInsertIntoUnloggedTable`.

**Cost.** A database that was running at a snapshot, and has rows in an unlogged table, gives exit code 1. Its other rows are in `ID.partial`.
