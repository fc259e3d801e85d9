# `region pair --witness` refused its own second request

- **Found by** a model tester of the unreleased fixes, with `pairing_conflicts_with_itself`. It was a regression from [request records](../request-records.md).
- **Symptom.** A drain fell between the command's two requests. It exited with 3 and "changed nothing", with the witness set in one region.
- **Cause.** Both requests share a record, and shared their scope with all maintenance, so the second counted as a repetition after a related change.
- **Fix.** Pairing and the witness are superseded only by each other. They still supersede a delayed maintenance, which a first version with a separate scope lost; `ChangeRequestsTest` caught that.
- **Wrong guess.** A new `ChangeScope.Kind` passed every test, and would have changed all the stored keys, which contain the number of kinds. The scope uses a job ID instead.
- **Test.** `RepeatedRequestsTest.setsWitnessAlthoughMaintenanceFollowedThePairing`.
- **Cost.** During the upgrade, a pairing through a node of 0.4.0 does not supersede a delayed one through a new node.
