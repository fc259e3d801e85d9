# A stop outlived its cancelled command, and a slow stop aborted its own

- **Found by** an independent, model-run tester of managed servers.
- **Symptoms.** A cancelled failover went on to stop every server, while the status hid them. A release whose servers needed over 10 minutes
  was aborted by the controller, every time.
- **Causes.** The stop did not know its attempt. The controller's call had a fixed timeout, which ended in an abort.
- **Fix.** A stop is dropped once its attempt is closed, and the servers run again. A command's call has no timeout: a new primary ends an
  interrupted command, and `job cancel` any other.
- **Tests.** `ServerStopTest`: `abortedFailoverSignalsNoFurtherServerAndListsTheStoppingOne`, `releaseOutlastsAStopGraceOfElevenMinutes`.
