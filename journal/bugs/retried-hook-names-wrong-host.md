# A retried hook published a host on which the server was never ready

Found by a model tester of 0.4.0 (`retried_hook_leaves_wrong_host`). No later hook corrected it.

**Cause.** A retry got the present hosts, and its success was logged for the earlier ones.

**Fix.** A hook runs only while the present hosts are those whose readiness is logged.

**Test.** `OrderedRecoveryTest.retriesNoHookWhileAMovedServerIsNotReady`.

**Cost.** None.
