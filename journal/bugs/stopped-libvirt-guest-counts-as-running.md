# A libvirt guest whose QEMU was stopped counted as running

Found by a model tester of 0.4.0 (`stopped_libvirt_guest_counts_as_running`). No condition appeared after SIGSTOP.

**Cause.** A failed inspection kept the previous state.

**Fix.** After 10 s of failed driver calls the server is `paused`.

**Test.** `ShardSupervisorTest.doesNotCountAServerAsRunningOnceItsInspectionsFail`.

**Cost.** None.
