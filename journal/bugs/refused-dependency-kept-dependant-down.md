# A dependant stayed down after its dependency's failover was refused

Found by a model tester of 0.4.0 (`refused_dependency_keeps_dependant_down`). In `failover web db`, the mirror of `db` was paused while `web` stopped. `web` then waited for 5 minutes in the other region.

**Cause.** The dependant never learned the outcome for a dependency in the same job.

**Fix.** The peer's report names the group's latest refused or interrupted failover, with its age. A waiting dependant has that queried every 2 s. It starts if the request is its own and the abort
is younger than its activation. Without the age, the abort of an earlier attempt would start it too early.

**Test.** `OrderedRecoveryTest.startsOnceTheFailoverOfItsDependencyIsRefused`.

**What remains.** A dependency that is cancelled while queued, or refused in a takeover, leaves no such record, so its dependant still waits 5 minutes or for `--force`.

**Cost.** One query every 2 s for each waiting dependant.
