# A restore in place did not name the hosts that it fenced

- **Found by** a model that read the code; reproduced in the simulator. A model tester showed it too, with `restore_silently_fences_host`.
- **Symptom.** Their writes got `EPERM`, and only `status` said why.
- **Cause.** The result named only this region's entries.
- **Fix.** The prompt and the result name the hosts of the peer's clients, with the remedy.
- **Cost.** None.
- **Test.** `StaleClientsTest.restoreNamesThePeersClientsThatItFences`.
