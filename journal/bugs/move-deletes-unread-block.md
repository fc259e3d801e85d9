# A move deleted the only intact copies of a block during their read errors

- **Found by** a model, from reading, and reproduced in the replication simulator.
- **Symptom.** An empty replica was rebuilt while both others could not read one sector. Those two were then drained, and deleted their copies.
- **Cause.** An unread block may pass into the image of an empty replica, which then counts as a full copy. Only a damaged primary kept the old members.
- **Fix.** Each lost block records the nodes whose read failed. A move keeps those as members, and `status` lists them as damaged. The replicas ask each other for such a block again at least every minute, so the move ends by itself with the errors.
- **Cost.** With a really bad sector on a drained node and no intact copy elsewhere, the drain ends only when the block is overwritten or that node is stopped.
  The record was in memory, so [a restart still ended the wait](restart-ends-wait-for-unread-block.md). Since that fix, the stopped node must also be removed.
- **Tests.** `RepairTest.moveKeepsMembersUntilTheyCanReadTheOnlyIntactCopiesOfABlock` failed before the fix. `moveEndsOnceTheMembersWithAnUnreadableBlockAreStopped` checks the way out.
