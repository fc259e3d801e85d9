# A dependency's slow stop failed its dependant's failover

Found by a model tester of 0.4.0 (`slow_stop_fails_ordered_failover`). The dependant was `blocked` 3 s after its dependency had begun to start.

**Cause.** The 60 s for a start counted from before the move.

**Fix.** They count from the last answer that placed the dependency in the peer.

**Test.** `OrderedRecoveryTest.slowStopOfADependencyDoesNotCountAgainstItsStart`.

**Cost.** None.
