# A member's lost log rolled the catalog back

- **Found by** a model tester of 0.4.0, with `lost_log_rolls_catalog_back`.
- **Symptom.** With one member outdated, one empty and one without its log, the region resumed without a group, and said nothing.
- **Cause.** A snapshot without its log looked like a shorter history. Copies without a placement were reported nowhere.
- **Fix.** Each commit records its zxid in `syncedZxid`. A member whose log ends before that counts toward no quorum, but keeps its database for `region recover`. Nodes publish unlisted copies, which `status` names and `group recover` uses.
- **Cost.** One unsynced write of 12 bytes for each ZooKeeper commit. After a power loss the value can be as old as the log file's first transaction.
- **Test.** `MemberDirectoryTest.reportsLossOfNewestLog`, `AdmissionTest.countsNoMemberThatHasLostSyncedTransactions`, `CatalogRollbackTest`.
- **Rejected.** Setting such a database aside would leave nothing to recover from if all disks had dropped their caches.
