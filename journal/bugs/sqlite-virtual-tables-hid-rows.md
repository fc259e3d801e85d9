# Changes of SQLite's virtual tables were not listed

Found by a model tester of the comparison fixes, with `sqlite_virtual_tables_hide_rows`. Swapped FTS5 rows, a replaced document of a contentless index, a table `page_stat` and an R*Tree's conflict were missing, with exit code 0. 0.4.0 has the bug too.

**Cause.** `dump-sqlite.sql` treated virtual tables as keyless, read a contentless index's columns as NULL, and trusted the type `shadow`, which SQLite assigns by name alone.

**Fix.** Full-text indexes and R*Trees have the key `_rowid_`. `NAME_stat` and `NAME_docsize` are compared unless they have the module's columns. A contentless index is compared by a digest of its shadow tables, and named with exit code 1 if that has changed.

**Test.** `SqliteRowChangesTest`: `identifiesRowsOfVirtualTablesByRowid`, `listsRowsOfOrdinaryTablesWithNamesOfShadowTables` and `failsWhenContentlessIndexHasChanged`.

**Cost.** Any write to a contentless index, even a merge of its segments, gives exit code 1. The test by columns was [replaced later](sqlite-shadow-names-and-header.md).
