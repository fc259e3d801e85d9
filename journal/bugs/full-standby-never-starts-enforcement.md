# A short cut ended the 60 s bound for as long as the standby was full

- **Found by** an independent, model-run test of full volumes: after a cut of 6 s, an idle group acknowledged 80 s of writes that a takeover lacked.
- **Cause.** The fix of R3 kept enforcement through `standby_full`, but only `protected` could start it. Whatever ended it once, such as
  a cut, a pause or a restart of the standby, ended it until the standby had space.
- **Fix.** Enforcement also starts if only the standby's space is lacking, and the age is within the RPO.
- **A second case,** from the same tester: a new group that was written before its first contact with a full standby was never enforced, and showed
  `seeding`. It is now enforced in the same way, and shows `standby_full`.
- **Not done.** A group that passed the RPO during the cut is still in its catch-up, and is not held. Starting there would let a standby
  that is full for a moment stop a server for the whole catch-up.
- **Test.** `StrictPolicyTest.defaultPolicyHoldsWritesForAFullStandbyAfterAShortCut` and `defaultPolicyHoldsWritesOfANewGroupThatPrecedeItsContactWithAFullStandby`.
