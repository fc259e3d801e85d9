# A delayed report let a hold pass a deletion of both copies

- **Found by** a developer, in the simulator under another random sequence. It was not shown on real processes.
- **Symptom.** A hold in one region and a deletion of all copies in the other both ended as `done`, and one copy of the held backup was gone.
- **Cause.** The deletion announces itself in a query, without a log entry. An earlier report with the same log index could arrive later, and erased that announcement.
- **Fix.** A region forgets a peer's deletion only on the answer to a query that it sent afterwards (`PeerDeletions`).
- **Cost.** After a refused deletion, holds and restores of that backup are refused for one more round trip.
- **Test.** `BackupCopiesTest.delayedReportDoesNotHideDeletionFromHold`.
