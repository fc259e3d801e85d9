# Some refusals printed no JSON document

- **Found by** an independent, model-run tester.
- **Symptom.** With `--json`, refused maintenance commands and restores exited with 3 and an empty stdout.
- **Cause.** They refuse by an exception, which was reported like an error.
- **Fix.** `ClusterCommand` prints `{message}` if an exception ends a command with exit code 3 or 4 before it has printed a result.
- **Test.** `BackupChangeCommandsTest.printsJsonDocumentForRefusalBeforeAnyJob`.
