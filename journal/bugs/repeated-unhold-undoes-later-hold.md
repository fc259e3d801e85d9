# A repeated `backup unhold ID` removed a later hold

- **Found by** an independent, model-run test. The backup had been copied and held again between the two runs.
- **Cause.** For a single ID, the job went only to the regions that stored the backup. The retry was a new job in the other one.
- **Fix.** A single ID takes the path of a selection, which stores an empty job in a region without a copy. A retry after the backup's deletion now finds its result too.
  A repeated `backup delete ID --region R` had a similar fault: it chose `require_peer_copy` again, and got a conflict. It now keeps the first choice.
- **Cost.** One dry run before a hold.
- **Tests.** `BackupChangeCommandsTest.recordsRequestForOneIdInRegionWithoutCopy` and `repeatsDeletionOfOneCopyWithItsFirstCondition`.
