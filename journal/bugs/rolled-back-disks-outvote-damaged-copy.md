# Two rolled-back disks outvoted a damaged copy

- **Found by** a model tester, as a lead, and reproduced in the replication simulator.
- **Symptom.** After a restart with two rolled-back disks, the third replica won, and got read errors for its checksums. The group then served from the old disks, without five acknowledged writes.
- **Cause.** A damaged primary that cannot supply the others starts another log comparison, which passes over damaged copies if two complete ones remain. That is meant for an unreadable, uncommitted tail.
- **Fix.** A report has the applied index. A damaged copy that has applied an entry which the others lack is not passed over, because they must have been rolled back. The group waits, `status` names that node for `group recover`, and it resumes by itself if the errors end.
- **Cost.** With lasting damage, the group is down until an operator acts. Entries since the last checkpoint are not applied after a restart, and still prove nothing.
- **Test.** `RepairTest.damagedCopyIsNotPassedOverForTwoRolledBackDisks` failed before the fix.
