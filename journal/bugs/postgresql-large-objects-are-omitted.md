# Changed large objects are not listed (open)

Found by a model tester of 0.4.0, with `postgresql_large_objects_are_omitted`. No fix has been attempted.

**Cause,** according to the tester. They are stored in the system catalog, which the script skips.

**Test.** `PostgresqlRowChangesTest`, expected to fail.
