# A stop counted as readiness

Found by a model tester of 0.4.0 (`stop_turns_unready_start_into_success`, `stopping_dependency_counts_as_ready`). A failover was `done` for a server that was never ready, and a dependant started while its dependency was stopping in the other region.

**Cause.** The list of servers that are not running was empty during a stop, and in a region that is not active.

**Fix.** During a stop every server is `pending`. For a region that is no longer active, only a logged readiness counts.

**Test.** `OrderedRecoveryTest.failoverFailsIfItsTargetGivesTheGroupUpBeforeTheServerIsReady` and `dependencyThatIsStoppingInThePeerDoesNotCountAsReady`.

**Cost.** None.
