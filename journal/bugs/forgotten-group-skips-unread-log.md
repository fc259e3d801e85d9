# A forgotten group continued before the unreadable end of its log

- **Found by** a model, from reading, and reproduced in the replication simulator.
- **Symptom.** The catalog had forgotten a group, and no replica could read its last write at that start. The group continued without it, and a start after the errors had ended did not read it.
- **Cause.** The new placement has term 0, in which a comparison marks every copy as complete, as for a new group. That ends a log's gap. Any one copy also sufficed.
- **Fix.** A copy with entries and a gap keeps it. If a surveyed copy with entries is incomplete, the first term needs two complete ones. The winner asks the incomplete nodes again, because they need not be the new replicas, and fills its gap from the other participants.
- **Cost.** With a really bad sector, the group needs a `group recover --accept-data-loss` with the nodes that `status` names.
- **Tests.** `ForgottenHistoryTest.laterStartReadsEndOfLogOfForgottenGroup` and `recoveryContinuesForgottenGroupBeforeUnreadableEndOfLog` failed before the fix. `continuesForgottenGroupIfTwoCopiesAreComplete` guards against a needless wait.
