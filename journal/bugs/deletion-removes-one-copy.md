# A deletion that reaches one region removes one copy

Found by a model tester of 0.4.0, with `deletion_removes_one_copy`. The command was killed between its two submissions.

**Cause.** Each region deleted only through its own job, and the other's vote just expired.

**Fix.** The entry that deletes a copy also stores a notice, which `DeletionNotices` sends after 10 s and until the peer answers. The peer deletes its copy, unless a hold or a restore has begun since its vote ended.
A row whose backup the notice has already deleted is `done`. Keeping the vote until the outcome is known would have blocked restores for good after the loss of a region.

**Test.** Three cases of `BackupJobCompletenessTest`. `BackupCopiesTest.delayedReportDoesNotHideDeletionFromHold` ended with a hold of the remaining copy, and now expects none to remain.

**Cost.** A log command, stored fields and a message, from feature level 2. One copy remains for 10 s, or for the length of a cut.
