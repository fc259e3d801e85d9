# A paced rebuild delays commands behind one large write (open)

- **Found by** a model tester: `backup create` took 36 s after a write of 32 MiB.
- **Cause.** `CopyPacer` lets an entry of any size commit, and then allows no other until the copy has confirmed twice as much.
- **Tried.** Letting an entry without data pass at once. A writer of `QueuedRebuildsTest` then got `ENOSPC`, for a reason that was not traced, so the change was dropped. It would not have helped a command behind a second write either.
- **Cost** of leaving it: a delay, and no loss.
- **Test.** `CopyPacerTest.commitsEntriesWithoutBlocksWhileALargeWriteIsRepaid`, expected to fail.
