# `reachesRecoveryPointBoundInMostSeeds` could fail after an unrelated change

- **Found by** models that ran the tests of 0.4.0.
- **Cause.** A run reached the bound only if its random steps happened to lose chunks for longer than the RPO, and left the age known. About 85% did, and any change of the product draws ten new schedules, of which six must qualify.
- **Fix.** A run that has not reached the bound loses all chunks before its last audit, until it has. The random steps, the seeds and the assertion are unchanged. All of 100 seeds now qualify.
- **Wrong guess.** Losing the chunks alone left 7 of 100 short: after a restart of all replicas the age stays unknown until one delta has passed.

**Cost.** Some runs have one more simulated step.
