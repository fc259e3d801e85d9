# A restart on full volumes left a group with two copies (open, seen once)

- **Found by** `FullDiskIT.refusesWritesWithoutLossAndResumesOnceSpaceIsFreed`, on 4fe45618, at a load average of about 240.
- **Symptom.** All three standby nodes were killed, and restarted without a free byte. One had been rebuilt 10 s before the kill. The primary required room for a full image from it, and it discarded its copy 30 s later. The test waited in vain for three replicas in sync.
- **Cause.** Not found. The replica probably lacked the last entries, either those in flight at the kill or the new term's first, and the primary had dropped them from its log for lack of space.
- **Not done.** It was not reproduced, and neither the product nor the test was changed. A wait before the kill would hide the first cause, and not help with the second.
