# Rows whose SQLite key contains NULL were merged

Found by a model tester of 0.4.0, with `sqlite_null_key_hides_rows`. One of four inserts was listed.

**Cause.** `compare.sql` kept one row for each key, and such keys can repeat.

**Fix.** These rows are identified by their content. The rows of any other repeated key are numbered, so that none is dropped. An application's table that SQLite takes for a full-text index's shadow table is now compared, and so is `sqlite_schema`.

**Test.** `SqliteRowChangesTest.listsEveryRowWithNullInItsPrimaryKey`.

**Cost.** An update of such a row appears as a deletion and an insert.

**What failed.** Numbering every row took 19 s and over 400 MB of `TMPDIR` for 300,000 rows, against 14 s and under 320 MB.
