# A limited token listed other teams' empty jobs

- **Found by** a model tester of 0.4.0, with `team_token_lists_other_jobs`.
- **Symptom.** The standby's part of another team's job was listed, shown and cancelled.
- **Cause.** `allMatch` is true for a job without groups.
- **Fix.** Such a job is its submitter's. Others get `unknown_job`, which the CLI already treats as a region without a part.
- **Cost.** A teammate does not see the empty part.
- **Test.** `LimitedTokenTest.hidesJobWithoutGroupsFromAllButItsSubmitter`.
