# `custody resync` did not name a server that it could not stop

- **Found by** an independent, model-run tester of managed servers.
- **Cause.** The report replaces a stand-down's message by a fixed text, and shows only 20 done groups.
- **Fix.** Every job report has a warning for each done group with a server that was killed or is not known to have stopped.
- **Test.** `JobReportTest`.
