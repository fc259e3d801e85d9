# An event trigger added rows to the comparison

Found by a model tester of the comparison fixes, with `postgresql_event_trigger_invents_rows`. A table that logs DDL had two updates that no side wrote. 27228e59 caused it.

**Cause.** The dump's `CREATE TEMP VIEW` statements fired the trigger in each copy.

**Fix.** The dump runs no DDL: its shared queries are psql variables. From PostgreSQL 17, which has triggers on login, it also sets `event_triggers=off`; that line is untested, because the tests use version 15.

**Test.** `PostgresqlRowChangesTest.firesNoEventTrigger`, with an `ENABLE ALWAYS` trigger.

**Cost.** None.
