# A kept copy stayed in the status after its disk was replaced

- **Found by** a model tester of 0.4.0, with `replaced_disk_stays_kept_copy`.
- **Symptom.** `status` offered to continue from it, and a drain onto that node never ended.
- **Cause.** Only an open replica withdrew the entry, and a node opened none for a group that it neither stored nor served.
- **Fix.** It opens one if the placement names its kept copy. A blocked drain names the nodes that kept copies exclude.
- **Cost.** None.
- **Test.** `ForgottenHistoryTest.withdrawsKeptCopyOfReplacedDiskOnNodeThatIsNoReplica`.
