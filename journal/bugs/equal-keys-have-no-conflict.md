# Equal keys in different spellings had no conflict

Found by a model tester of 0.4.0, with `equal_keys_have_no_conflict`. `Ann@example.com` and `ann@example.com` under `COLLATE NOCASE` gave `conflict=no`.

**Cause.** Keys were matched as JSON text.

**Fix.** Each dump has a normalized key, by the column's collation and type. Where no normalization is known and both sides have inserted keys, the script names the table and exits with 1.

**Test.** `reportsConflictOfEqualKeysInDifferentSpellings`, in `SqliteRowChangesTest` and `PostgresqlRowChangesTest`.

**Cost.** Keys with a custom collation or a type such as `jsonb` need a manual check. With 300,000 SQLite rows, the script took 14 s in place of 9 s (one run on a shared machine).

**What failed.** PostgreSQL's hash functions follow its equality, but were rejected as the key, because unequal values can share a hash.
