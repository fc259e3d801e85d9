# A restored group's diverged bytes fell while nothing was mirrored

- **Found by** an independent, model-run tester of the fix in [status-understates-seeding.md](status-understates-seeding.md).
- **Symptom.** Polled during the copy from its backup, `group show` fell from 96 to 1 MiB, and stayed there.
- **Cause.** Only a client's write invalidated the cached count. That fix added the falling amount of uncopied data to it.
- **Fix.** Copied blocks invalidate the count too.
- **Test.** `RestoredSeedingTest.recountsDetailAfterCopyProgress`.
