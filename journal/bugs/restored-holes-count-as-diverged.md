# A restored thin disk counted as wholly diverged

- **Found by** an independent, model-run tester of the core.
- **Symptom.** `diverged_bytes` was 1 TiB for 4 MiB of data until the first snapshot was mirrored, and reached a backup's label if the group split first.
- **Cause.** The copy from the backup logged each hole as zeroes, so that it ceased to be a gap, and zeroes count as written.
- **Fix.** The copy's position already ends a gap, so holes are skipped. Only a hole that a client writes in part is logged.
- **Cost.** Ahead of the copy, each first write to part of a hole's block asks the backup and takes one more commit.
- **Test.** `RestoredSeedingTest.countsNoHoleAsDiverged`.
