# Servers restarted on the old disks during a restore in place

- **Found by** a model's reading of the code, and reproduced in the simulator.
- **Symptom.** If the second check for clients was slow, the stopped servers started again, and the restore fenced them without a flush.
- **Cause.** Once the stop had called back, nothing kept the primary from its usual order to run.
- **Fix.** The primary issues no new order while a check for clients runs.
- **Test.** `ServerStopTest.startsNoServerBetweenTheStopForARestoreAndTheRestore`.
