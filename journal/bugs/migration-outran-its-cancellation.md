# A migration reached its last phase in the first 5 s of a write hold

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** The guest stayed paused until the hold ended.
- **Cause.** [The first fix](held-writes-froze-migrating-guest.md) cancelled only after 5 s of a hold. A guest whose writes wait changes little memory, so those are the seconds in which it converges.
- **Fix.** A migration is refused or cancelled once the hold is imminent, which is up to 8 s before one at the RPO, and 3 s before the end of a write lease. Only a primary's first 5 s are exempt.
- **What remains.** A hold in those 5 s, or a host that gets the cancellation late, can still meet the last phase. That was not reproduced.
  In the simulator, with a strict RPO of 5 s, the primary was killed 1 s after a cut, and the transfer was released 0 to 5 s later. The migration was cancelled in all four runs, and the guest never paused. That refutes nothing: the former primary may have cancelled it, and the simulated transfer begins only at its release.
- **Cost.** With an RPO of a few seconds, a short stall of the mirror fails a migration. The guest then runs on.
- **Test.** `MigrationFaultTest.beginsNoLastPhaseAtTheStartOfAHold` and `cancelsAMigrationBeforeAnIsolationHoldsWrites`.
