# A reconnect of its source failed a managed migration

- **Found by** a model tester, who saw four migrations fail after the source's node had restarted; reproduced in the simulator. That tester's case was not run again.
- **Symptom.** The reason was "a connection that is newer than the target's has written".
- **Cause.** Such a write cancels a handover, because the target's client may have moved to that connection. A managed target has its own instance ID, so the writer can only be the source.
- **Fix.** That rule applies only to external handovers.
- **Cost.** None.
- **Test.** `MigrationFaultTest.sourceReconnectsWithoutCancellingItsMigration`.
