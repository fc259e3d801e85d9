# `--created-by` selects another team's backups if its job ran in the other region (open)

- **Found by** a model tester of the unreleased fixes, with `created_by_spans_teams_across_regions`. Release 0.4.0 has it too.
- **Symptom.** Two teams stood down different regions under one request ID. An unlimited token's `backup delete --created-by ID --yes` deleted both teams' backups. `job show ID` lists both groups.
- **Cause.** Each region numbers its own jobs, and one ID in both regions normally is one plan.
- **Fix to try.** Refuse a deletion whose selection has backups of several operators, unless it names one. Nothing has been attempted.
- **Test.** `LimitedTokenTest.separatesTheBackupsOfTwoRegionsJobsWithOneRequestId`, expected to fail.
- **Cost** of leaving it: the prompt is the only guard.
