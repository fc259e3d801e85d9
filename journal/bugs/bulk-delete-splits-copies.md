# A bulk deletion fails over a working link, and leaves single copies

Found by a model tester of 0.4.0, with `bulk_delete_splits_copies`. Of 250 backups, 47 were left with one copy and 83 with two.

**Cause.** All rows asked for the peer's vote at once, and it drops the questions above 16.

**Fix.** `PeerQuestionQueue` sends 8 questions of a group at a time, for dry runs and copies too. A timeout starts when its question is sent, and fails the waiting ones with it.
[The deletion's notice](deletion-removes-one-copy.md) completes a row that only one region has carried out.

**Test.** `BackupJobCompletenessTest.deletesManyBackupsOverWorkingLink`.

**Cost.** One round trip for every 8 backups of a group, in the preview and again in the job.
