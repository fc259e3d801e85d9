# Changed large objects were omitted

Found by a model tester of 0.4.0, with `postgresql_large_objects_are_omitted`. A rewritten document gave no row, and exit code 0.

**Cause.** The dump excluded all of `pg_catalog`.

**Fix.** Their pages are rows of `pg_largeobject`. Materialized views and the objects of `pg_dump --schema-only` were missing too, and are compared. A prepared transaction in the backup is named, with exit code 1, and rolled back in the copy so that its locks block nothing.

**Test.** `PostgresqlRowChangesTest.listsRewrittenLargeObject`.

**Cost.** Large objects are dumped as hexadecimal text, and each side runs `pg_dump`.
