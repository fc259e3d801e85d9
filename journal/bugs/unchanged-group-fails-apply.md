# An unchanged group was refused after the file's other groups had changed

- **Found by** an independent, model-run test of the fixes, by reading. It is a regression of the fix for abandoned requests.
- **Symptom.** In the simulator, a group past the point of no return of a stand-down refused its own spec with `stand_down_in_progress`. An apply's check and its dry run
  skip unchanged groups, so the refusal came only after the other groups had changed.
- **Cause.** Unchanged groups now get their spec, to fence earlier requests, and the primary checked for a stand-down before it compared the specs.
- **Fix.** An active group accepts its present spec in any case. It refuses only if its spec or custody changes after the check, like any other group.
- **Rejected.** Checking unchanged groups too would let one stand-down block a file of thousands, which 0.2.0 applied.
- **Test.** `OutdatedRequestTest.acceptsOnlyUnchangedSpecDuringStandDown`.
