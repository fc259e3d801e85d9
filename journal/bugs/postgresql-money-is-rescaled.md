# 150,000 yen were printed as $1,500.00

Found by a model tester of 0.4.0, with `postgresql_money_is_rescaled`. The amount was a hundredth of the true one.

**Cause.** The script replaced `postgresql.conf`, whose `lc_monetary` gives the scale.

**Fix.** `postgres -C` reads that setting first. If it is unknown and a table with `money` values has changed, the script names the table and exits with 1.

**Test.** `PostgresqlRowChangesTest.printsMoneyInScaleOfDatabaseLocale`.

**Cost.** With Debian's layout, whose settings are in `/etc`, such a table needs `PGOPTIONS`.
