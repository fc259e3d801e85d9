# A takeover or a release ended the bound of a group that was held beside a full standby

- **Found by** an independent, model-run tester of the fix in [strict-unbounded-beside-full-standby.md](strict-unbounded-beside-full-standby.md). The model that fixed it found the two other paths.
- **Symptom.** A takeover in the active region, after a `strict` group's age had passed the RPO, let the lag reach 79 s in 2 of 2 runs. An `enforce` group stayed at 58 s.
- **Cause.** Enforcement cannot start at an age beyond the RPO, and three paths ended it without a split:
  - `StrictPolicy.updateSuspension`, at a takeover;
  - a release, which under `enforce` also acknowledged the held writes, and after which the region could take custody back;
  - a takeover before a new group's first delta, because the group no longer counted as new.
- **Fix.** A region that holds custody and is in enforcement sets `keepsEnforcement` in its `TakeOver`. Entries of 0.2.0 lack that flag, and replay as before. A released group, or one that awaits its first delta, stays in enforcement until a cut, like any other.
- **Failed attempt.** Ignoring `split_brain_risk` for a new group was not enough, because `wasCreatedEmpty` also ends with the epoch.
- **Cost.** Beside a full or slow standby, only `mirror pause` or `rpo_policy: report` releases held writes.
- **Tests.** `StrictPolicyTest`: `keepsHoldingWritesForAFullStandbyThroughATakeoverUntilACut`, `defaultPolicyAcknowledgesNoHeldWriteAtAReleaseBesideAFullStandby`, `defaultPolicyKeepsHoldingWritesOfANewGroupThroughATakeover`.
