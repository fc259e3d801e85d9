# An update between SQL NULL and JSON null was missed

Found by a model tester of 0.4.0, with `postgresql_json_null_hides_update`. One update and one conflict were missing.

**Cause.** Rows were compared as `to_jsonb`, which also drops array bounds and repeated keys.

**Fix.** Rows are also compared as record text, which is printed where the JSON is equal. The session's settings are fixed, so that `ALTER DATABASE` on one side neither invents nor hides updates.

**Test.** `PostgresqlRowChangesTest.listsUpdateFromJsonNullToSqlNull`.

**Cost.** The dumps in `TMPDIR` take up to twice the space.
