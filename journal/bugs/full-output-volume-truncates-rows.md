# A full volume truncated the list of lost rows

Found by a model tester of 0.4.0, with `full_output_volume_truncates_rows`. `ID.out` had 1,767 of 5,000 rows with exit code 0, and a repeat skipped the backup.

**Cause.** The `sqlite3` shell ignores write errors, and `backup run` gave it the file itself.

**Fix.** `cat` writes every output, in the scripts and in `backup run`, and its exit code is checked. The same mistake was in the sides' CSV files, in `debugfs.log`, in `.import`, which reports failures only on stderr, and in the standard output of `backup changes`. A repeat trusts `ID.out` only if it matches `ID.sha256`.

**Test.** `SqliteRowChangesTest.failsWhenOutputVolumeIsFull`. `OrphanedRunTest.distrustsResultThatDiffersFromItsDigest` was not seen to fail. With 13 sizes of `TMPDIR`, from 20 to 600 MiB, the script either failed or gave the whole list.

**Cost.** One more process for each run. A result of 0.4.0 has no digest, so it is renamed and computed again. A command whose background process keeps the standard output open fails after a minute.

**What failed.** Copying the pipe in Java was rejected: the JDK closes a child's pipe at its exit, which can drop what a background filter prints later.
