# A briefly frozen guest was killed without the power signal

- **Found by** an independent, model-run test of NBD clients and servers.
- **Symptom.** QEMU's monitor paused for 5 s at a release. The guest got no signal, was killed, and the result was a plain `done`.
- **Cause.** The stop request ran once, and its failure was ignored.
- **Fix.** A request that fails is repeated until the grace ends, and a machine gets the signal again every 5 s. SIGTERM is not repeated,
  because many servers take a second one as an order to abort. Hosts report kills, and the result names them.
- **Limit.** A host forgets its kills when its node restarts.
- **Tests.** `ShardSupervisorTest`: `repeatsAStopSignalThatFailed`, `namesAKillOnlyInTheResultOfItsOwnStop`.
