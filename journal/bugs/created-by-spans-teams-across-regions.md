# `--created-by` deleted another team's backups if its job ran in the other region

- **Found by** a model tester of the unreleased fixes, with `created_by_spans_teams_across_regions`. Release 0.4.0 has it too.
- **Symptom.** Two teams stood down different regions under one request ID. An unlimited token's `backup delete --created-by ID --yes` deleted both teams' backups.
- **Cause.** Each region numbers its own jobs, and one ID in both regions normally is one plan.
- **Fix.** A deletion or an unhold by `created_by` is refused if its matches were made in both regions, and no operator made some in both (`BackupSelection.findAmbiguity`). The API checks the copies that its region stores, and `backup delete` those of both regions.
- **Rejected.** Refusing any match with several operators would refuse a resync that a colleague has retried. Listing only the local job's groups, as the open bug's test expected, would hide the other half of every plan.
- **Cost.** A plan whose halves ran under different token names is refused too, and needs IDs or a selector. Two teams that share a token name are not told apart.
- **Tests.** `LimitedTokenTest.separatesTheBackupsOfTwoRegionsJobsWithOneRequestId`, which now expects the refusal; `BackupChangeCommandsTest.deletesNothingIfEachRegionHasAnotherOperatorsJobOfThatId`.
