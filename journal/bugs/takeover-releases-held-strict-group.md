# A takeover releases a strict group that is held beside a full standby (open)

- **Found by** an independent, model-run tester of the fix in [strict-unbounded-beside-full-standby.md](strict-unbounded-beside-full-standby.md).
- **Symptom.** A takeover in the active region, after the group's age had passed the RPO, let the lag reach 79 s in 2 of 2 runs. An `enforce` group stayed at 58 s.
- **Cause.** `StrictPolicy.updateSuspension` ends enforcement at the takeover, and `LagControl.mayStartEnforcing` refuses an age beyond the RPO.
- **Not fixed, and without a test,** for lack of time. A takeover by an active region could suspend the policy and keep `enforcing`. Replays of 0.2.0's logs must not change.
