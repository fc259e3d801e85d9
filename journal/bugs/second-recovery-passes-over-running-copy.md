# A second recovery continued from an old copy although a running node had the newest

- **Found by** `RecoveryScenario`, in 1 of 600 seeds.
- **Symptom.** After a region recovery, the comparison's winner failed before it had rebuilt another member. `group recover --accept-data-loss`
  then continued from index 10, while a running node held index 14. That copy was kept and named, so nothing was destroyed.
- **Cause.** Only the first recovery asks every storage node. The node had tied with the winner, so the restored placement still did not name it.
- **Fix.** Until two members are in sync, a recovery asks every storage node, and also considers a copy that ends exactly at the accepted position.
  Any other copy outside the placement may belong to an abandoned history.
- **Test.** `RecoveryTest.secondRecoveryUsesAcceptedLogOnNodeThatPlacementHasForgotten`.
