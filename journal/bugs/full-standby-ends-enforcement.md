# A full standby ended the 60 s bound (R3)

- **Found by** an independent, model-run test of the limits in the documents: a takeover found 75 s of lag with the link up.
- **Cause.** `LagControl.mayKeepEnforcing` treated `standby_full` as a cut, by design.
- **Fix.** Enforcement goes on, so writes are held at the RPO until the standby has space or `mirror pause` releases them.
- **Cost.** A full standby region now stops the writers of `enforce` groups.
- **Left as it was.** A reseed ends enforcement: it is an operator's order to discard the standby, and a full copy can take days.
- **Test.** `StrictPolicyTest.defaultPolicyHoldsWritesForAFullStandbyUntilMirroringIsPaused`, which replaces the `STANDBY_FULL` case of
  `defaultPolicyKeepsWritingThroughTheOutage`.
