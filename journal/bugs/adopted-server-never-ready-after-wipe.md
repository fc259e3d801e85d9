# An adopted server was never ready after a wipe

- **Found by** an independent, model-run tester, in failovers of ordered groups under disk faults.
- **Symptoms.** After its host had returned with an empty disk, a running server was `failed`, because its `ready_command` could not start. Its freezes failed too.
- **Cause.** Both run in the server's working directory, which only a start or a stop created.
- **Fix.** The adoption creates it.
- **Test.** `ProcessDriverTest.adoptsAndStopsProcessAfterDataDirectoryWasWiped`.
