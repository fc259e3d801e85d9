# `--created-by` deleted the backups of another team's job

- **Found by** a model tester of the unreleased fixes, with `created_by_deletes_other_teams_backups`.
- **Symptom.** Two teams resynced under one request ID. `backup delete --created-by ID` removed both backups, and `ID:2` matched no backup, audit event or timeline.
- **Cause.** Only the job store had the key `ID:2`. The groups recorded the plain ID.
- **Fix.** Such a job sends its groups `ID~2`, which no client can choose. The API shows that as `ID:2` to unlimited tokens, and as `ID` to limited ones. A plan's takeover and the votes on a deletion, which compare the jobs of two regions, ignore the number.
- **Test.** `LimitedTokenTest.separatesTheRecordsOfTwoJobsWithOneRequestId`, which failed before the fix.
- **What failed.** The first design looked up the job's groups. That cannot work in the peer, which has the copies and no job, or after the job's deletion.

**Cost.** Each region numbers its own jobs, so the two halves of a plan can have different keys. The audit event of the submission itself has the ID as it was sent. A message about another job can show `ID~2`.
