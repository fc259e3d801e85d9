# An application's collation failed the SQLite comparison

Found by a model tester of the comparison fixes, with `sqlite_custom_collation_fails_comparison`. No row of any table was listed: `no such collation sequence`. 27228e59 caused it.

**Cause.** The expression that normalizes a key compared the column under its own collation, which the `sqlite3` shell lacks.

**Fix.** It compares with `COLLATE BINARY`. SQLite cannot scan a `WITHOUT ROWID` table without its key's collation, so such a table is named with exit code 1, and the others are listed.

**Test.** `SqliteRowChangesTest`: `listsRowsWhoseKeyHasCollationThatShellLacks` and `namesTableWithoutRowidWhoseCollationShellLacks`.

**Cost.** None.
