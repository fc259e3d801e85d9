# A new partition hid a conflict

Found by a model tester of the comparison fixes, with `postgresql_partition_hides_conflict`. Both sides inserted one primary key into different partitions, and the list said `conflict=no`. So did an insert into a table that the survivor had dropped. 0.4.0 has the bug too.

**Cause.** A row was identified by its leaf partition, and `compare.sql` did not know which tables exist.

**Fix.** Rows are read from a partition's highest ancestor with a primary key. Both dumps list their tables, and any change of a table that the survivor has dropped or renamed is a conflict.

**Test.** `PostgresqlRowChangesTest.matchesKeysAcrossPartitions`, and `reportsConflictOfInsertIntoTableThatSurvivorLacks` for both databases.

**Cost.** `table_name` is the partitioned table in place of the partition. The script needs PostgreSQL 12 or later.
