# Replacing the witness during a split stopped a `hold` group's writes

- **Found by** a model tester of 0.4.0: `witness_change_holds_split_group`.
- **Showed as** `isolated` in north, with a working witness and link, until the resync.
- **Cause.** The API exempted every flagged group from its check, but only the side that took over has suspended its hold. The other side needs terms that its peer has logged, and an active peer logs none.
- **Fix.** The primary reports whether it needs a lease, and the change is refused for a split group that does and still writes.
- **Rejected.** Letting an active peer log the new terms: they start without revocations, so a region that was taken over automatically would write again.
- **Tests.** `WitnessRoutesTest.refusesAChangeThatWouldHoldWritesDuringASplit`, `WitnessScenarioTest.onlyTheSideThatWasTakenOverDependsOnThePeersWitnessTerms`.
- **Cost.** Such groups must be resynced before the witness is replaced.
