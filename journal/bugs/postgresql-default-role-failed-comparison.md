# A database's default role failed the comparison

Found by a model tester of the comparison fixes, with `postgresql_default_role_fails_comparison`. After `ALTER DATABASE ... SET role`, no row was listed: `permission denied for table pg_largeobject`. 27228e59 caused it.

**Cause.** The dump needs a superuser, and `PGOPTIONS` did not override `role`.

**Fix.** It sets `role=none`.

**Test.** `PostgresqlRowChangesTest.namesWhatItCannotCompareAndFails`, whose database now has a default role.

**Cost.** None.
