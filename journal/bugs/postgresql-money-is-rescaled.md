# A `money` value is printed at the wrong scale (open)

Found by a model tester of 0.4.0, with `postgresql_money_is_rescaled`. No fix has been attempted.

**Cause,** according to the tester. The script starts the server without the database's `lc_monetary`.

**Test.** `PostgresqlRowChangesTest`, expected to fail.
