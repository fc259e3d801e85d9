# The simulators accepted any kept copy, and any predicted failure

- **Found by** a model-run review of the tests that earlier fixes had changed.
- **Symptom.** `FaultScenario` and `FaultInjector` gave up every kept copy, so one that was kept without cause passed. `Administrator` accepted any dry run
  that predicted the failure of a release.
- **Fix.** `KeptCopyOracle` reads the logs of each comparison's winner and of each kept copy, and requires that the copy ends in between. `ReleasePredictionOracle`
  requires a fault, a full volume or the peer's history to confirm the predicted cause. Neither draws a random number during the faults, so the seeds run as before.
- **Result.** They found no bug in the default seeds. A first version took a released peer of a split group for a false prediction, which it is not.
- **Tests.** The planted bugs `outdated-copy-kept` and `release-predicted-to-fail` fail these checks. `failed-reporter-stays-winner` is back, and fails
  `RestartTest.newGroupStartsWhenWinnerFailsAfterItsReport`.
