# A group started although an earlier dependency had stopped

Found by a model tester of 0.4.0 (`dependency_readiness_is_never_rechecked`). The wait for a second dependency outlasted the first.

**Cause.** Each dependency was asked until its first `READY`.

**Fix.** Those that were ready while another was not are asked again at the end.

**Test.** `OrderedRecoveryTest.asksReadyDependenciesAgainAfterWaitingForAnother`.

**Cost.** One more round of queries for a group with several dependencies.

A maximum age of the answers would never end the wait on a slow link.
