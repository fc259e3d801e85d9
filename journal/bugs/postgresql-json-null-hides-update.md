# A change between SQL NULL and JSON null is not listed (open)

Found by a model tester of 0.4.0, with `postgresql_json_null_hides_update`. No fix has been attempted.

**Cause,** according to the tester. The rows' conversion to JSON makes them equal.

**Test.** `PostgresqlRowChangesTest`, expected to fail.
