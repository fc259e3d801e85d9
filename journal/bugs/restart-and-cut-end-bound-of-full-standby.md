# A restart and a short cut ended the bound beside a full standby

- **Found by** an independent, model-run tester of the mirror's fixes.
- **Symptom.** With a full standby, the active region restarted, and the link was then cut for 6 s. Writes were not held again, and a takeover lacked 85 s of them.
- **Cause.** Enforcement started only at a known age. After a restart the age is an estimate until a delta crosses, which the full standby prevents.
- **Fix.** Beside a full standby, the estimate suffices to start. Acknowledgements still need the upper bound.
- **Cost.** Such a group is held as soon as the link returns, as it was before the cut.
- **Test.** `StrictPolicyTest.defaultPolicyHoldsWritesForAFullStandbyAfterARestartAndAShortCut`.
