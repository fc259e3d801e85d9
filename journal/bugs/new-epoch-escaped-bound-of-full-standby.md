# A new epoch escaped the 60 s bound beside a full standby

- **Found by** an independent, model-run test. After a restore in place or a takeover in the active region, and then a cut of 6 s, the lag reached 81 to 104 s with no write held.
- **Cause.** The [earlier fix](full-standby-never-starts-enforcement.md) started enforcement only if the group would be `protected` with space. That needs a snapshot of the current epoch in the standby, which had no room for it.
- **Fix.** Beside a full standby, enforcement also starts from `catching_up`, if the age is within the RPO.
- **Test.** `StrictPolicyTest.defaultPolicyHoldsWritesForAFullStandbyThatLacksTheEpochAfterAShortCut`.
