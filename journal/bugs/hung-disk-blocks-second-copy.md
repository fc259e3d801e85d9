# A hung disk kept a group with one copy from being repaired

- **Found by** a model tester of 0.4.0, with `hung_disk_blocks_second_copy`.
- **Symptom.** No write succeeded for 60 s, although a spare node ran.
- **Cause.** The node kept its session, so the controller waited for it to catch up.
- **Fix.** A node publishes that its disk hangs, and the controller treats it as absent.
- **Cost.** Its replicas are also rebuilt after `repair_delay`. It needs feature level 2.
- **Test.** `CatalogRollbackTest.publishesBootAndHungDiskOnlyFromSecondFeatureLevel`.
