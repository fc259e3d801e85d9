# The console could not hold backups while a region was down

Found by a model tester of 0.4.0, in the console. The dialog said "The check failed", with no next step. The command held the remaining copy.

**Cause.** Every bulk action required a dry run in both regions.

**Fix.** A hold goes to the regions that answer, and its outcome has a row for each copy that the silent one may store. A deletion and the removal of a hold still need both, and the dialog says how to act on one copy.

**Test.** `bulk-backups.test.js`: "holds the copies of the answering region while the other is silent". The test before it asserted the refusal of a hold, and keeps its two other actions.

**Cost.** None.
