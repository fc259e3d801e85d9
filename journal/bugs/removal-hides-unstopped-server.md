# A disk removal did not name the server that it only fenced

- **Found by** a model that read the code; reproduced in the simulator.
- **Symptom.** The server's node was down, so the backup lacked its last flush. The result said only `changed`.
- **Cause.** The result listed only kills.
- **Fix.** It lists the servers whose instances are still logged, as other commands do.
- **Cost.** None. The removal still does not wait for a node that is down.
- **Test.** `MigrationFaultTest.removalOfADiskNamesTheServerWhoseNodeIsDown`.
