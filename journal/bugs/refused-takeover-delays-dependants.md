# A refused takeover of a dependency kept its dependants down for 5 minutes

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** `web` was released and `db` still ran in the peer. `takeover db web` refused `db`, and `web` waited for it to move.
- **Cause.** Only the peer's aborted failovers ended that wait. A takeover's refusal is logged in the other region.
- **Fix.** The dependency also reports its own region's refused takeover. Its age does not count, because a takeover dispatches dependencies first. For the same reason a cancellation leaves no dependency queued behind its dependant.
- **Cost.** None.
- **Test.** `OrderedRecoveryTest.startsOnceTheTakeoverOfItsDependencyIsRefused`.
