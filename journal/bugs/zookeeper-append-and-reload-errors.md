# A failed append to ZooKeeper's log was not fatal, and a read error could discard the database of a recovery

- **Found by** a model tester, by reading. Unit tests reproduced both.
- **Causes.** `DurableSnapLog` reported only a failed sync, so ZooKeeper held an election and could append after a partial transaction. `region recover` loaded each database once more, and set it aside if that failed, even if it was the only one.
- **Fix.** A failed append halts the node. The second load happens only for a directory without a database.
- **Cost.** A node halts for one more kind of disk error.
- **Tests.** `DurableSnapLogTest.reportsFailedAppendAsFatal`, `MemberDirectoryTest.initializationKeepsDatabaseThatIsBrieflyUnreadable`.
