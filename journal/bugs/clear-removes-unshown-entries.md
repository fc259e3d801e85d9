# A clear removed entries that its dialog had not shown

- **Found by** a model tester of 0.4.0, in the console, without a script.
- **Symptom.** The dialog named no client, and also cleared one that was killed after it had opened.
- **Cause.** The job carried only the groups' names.
- **Fix.** The dialog and the CLI's prompt show each group's dry run, and send its message back. The primary refuses the group if it would clear other entries. A message that omits some ends with a hash of all.
- **Cost.** A stale client that keeps reconnecting makes the clear fail, as it should.
- **Tests.** `StaleClientsTest.clearIsRefusedIfOtherEntriesWereShown`, and `attachments.test.js`.
