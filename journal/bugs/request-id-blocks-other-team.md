# One team's request ID refused another's takeover

- **Found by** a model tester of 0.4.0, with `team_takes_other_request_id`.
- **Symptom.** `takeover --force` ended with `request_id_conflict`.
- **Cause.** Jobs were stored by request ID alone.
- **Fix.** If the jobs with that ID share no group with the token, its job is stored under `ID:2` and so on (`JobKeys`), from feature level 2. Groups got the plain ID, which was [a bug](created-by-deletes-other-teams-backups.md). A namespace for each token was rejected: two overlapping tokens would send one group the same ID.
- **Cost.** An unlimited token, and the ID of a deleted job, still conflict, because the other job may be the caller's own.
- **Test.** `LimitedTokenTest.usesRequestIdThatAnotherTeamHasTaken`, `storesNoAlternateKeyDuringUpgrade`.
