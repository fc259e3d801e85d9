# A refused `group diff` exited with 1

- **Found by** an independent, model-run tester of the fix in [uncopied-restore-missing-from-figures.md](uncopied-restore-missing-from-figures.md), which added that refusal.
- **Cause.** Only the maintenance commands gave the API's `refused` its exit code.
- **Fix.** `group diff` shares that conversion. In a split, `--region` shows the other side.
- **Test.** `GroupCommandsTest.exitsWithRefusalCodeForRefusedDiff`.
