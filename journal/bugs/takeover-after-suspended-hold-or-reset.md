# Two more automatic takeovers used a snapshot of any age

- **Found by** a model tester of [the earlier fix](takeover-after-witness-outage.md), with `takeover_after_suspended_hold` and `takeover_after_witness_reset`.
- **Symptom.** With a limit of 20 s, south lacked 78 s of a `hold` group's writes, which an operator's takeover in north had resumed during an outage of the witness and the link. After `witness reset` it lacked 66 s.
- **Cause.** Both times counted as free of writes: an outage under `hold`, whose suspension the standby cannot see, and the time in which a restarted witness heard south and served nobody.
- **Fix.** Under every setting, only the time in which the witness has served the standby without a gap counts. The reply's second figure, which no release had, is gone.
- **Cost.** A `hold` group now needs an operator after such an outage, like any other, and so does every group after a reset that comes later than the limit.
- **Tests.** `WitnessOutageTest.leavesTheTakeoverToAnOperatorAfterThePeerHasSuspendedItsHold`, `WitnessScenarioTest.restartedWitnessAllowsATakeoverFromALostRegionOnlyAfterAReset`.
- **Changed tests.** The latter, and the `HOLD` case of `takesOverAfterOutageOfWitnessAndLinkOnlyWithinTheLimit`, expected the takeover beyond the limit. They now expect it only within the limit, and the span otherwise.
- **Later.** The witness cannot tell a lost region from an isolated one that writes, so any other long delay of the standby had [the same effect](delayed-takeover-from-isolated-region.md).
