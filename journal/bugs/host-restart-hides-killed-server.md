# A restart of a host's node removed a killed server from the result

- **Found by** an independent, model-run test of the real programs.
- **Symptom.** A server was killed after its `stop_grace`, and its host's node restarted while a server of an earlier boot order was still stopping. The
  resync ended as a plain `done`.
- **Cause.** The kill was only in the host's memory, and the primary read only that host's newest report.
- **Fix.** The primary logs each reported kill with the removal of the instance. The names stay until an instance starts, or the region becomes active anew.
- **Limit.** A kill is not named if the host's node dies before its report leaves, or the host and the primary both die before the entry commits.
- **Test.** `ServerStopTest.namesAKilledServerAlthoughNodesRestartBeforeTheStopEnds`.
