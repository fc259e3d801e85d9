# A failover moved a dependency while its interrupted dependant still ran

Found by a model tester of 0.4.0 (`dependency_stops_before_dependant`). `web` took 15 s to stop, the controller's node was killed meanwhile, and `db` was stopped before `web` had exited.

**Cause.** Any result of a dependant ended the wait, also `interrupted`.

**Fix.** The job aborts the attempt of a group whose dependant was interrupted, so it is `interrupted` too, down the whole chain. Waiting for the dependant's exit would not do, because an interrupted group restarts its servers.

**Test.** `OrderedRecoveryTest.interruptsTheDependenciesOfAnInterruptedGroup`.

**Cost.** One interruption leaves more groups for the repeated command. A refused dependant still delays nothing, and is named.
