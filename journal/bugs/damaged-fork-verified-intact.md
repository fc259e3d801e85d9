# A copy with a damaged fork was verified as intact

Found by a model tester of 0.4.0, with `damaged_fork_is_verified_intact`. The operator then deleted the only intact fork.

**Cause.** `backup verify` never read the fork, a fork's losses were not recorded, and a deletion did not ask whether the other copy had a fork.

**Fix.** `backup verify` reads the fork too. From feature level 2, the label records the fork's lost ranges. A deletion that relies on the other copy needs an intact fork there, if its own copy has one.

**Test.** `BulkBackupCommandsTest.verifiesForkWithItsBackup` and `ForkTest.copyWithLostBlockInItsForkIsNotComplete`.

**Cost.** Verifying a divergence backup reads about twice as much.
