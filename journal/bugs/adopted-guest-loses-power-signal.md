# An adopted guest got no power signal

- **Found by** an independent, model-run tester of managed servers.
- **Symptoms.** After a wipe of its host's data directory, a guest was killed at the end of its grace. After its driver had left the node's
  configuration, it got SIGTERM at once, which is a power cut.
- **Cause.** The monitor's socket was in the data directory, and the driver's type and grace were looked up in the present configuration.
- **Fix.** The socket is in a private temporary directory. The process record holds its path and the grace. For an older record without a
  driver, a monitor socket marks a machine, and the grace is 90 s.
- **Limit.** A machine that 0.2.0 started keeps its socket in the data directory until its next start. After a wipe it is killed, and named.
- **Test.** `ProcessDriverTest.sendsPowerSignalToMachineAfterItsDriverWasRemoved`.
