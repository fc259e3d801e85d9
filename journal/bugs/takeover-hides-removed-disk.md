# A takeover did not name the incomplete disk that it removed

- **Found by** a model's reading of [an earlier fix](disk-from-backup-suspends-group.md), and reproduced in the simulator.
- **Cause.** The disk is removed by an entry after the takeover's, which only the audit trail showed.
- **Fix.** The takeover's result and its dry run name the disk.
- **Cost.** None.
- **Test.** `DiskLifecycleTest.takeoverNamesTheDiskThatItRemoves`.
