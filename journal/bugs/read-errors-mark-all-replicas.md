# Read errors of a few seconds marked all replicas as damaged for good

Found by a model tester of 0.4.0, with `brief_read_error_marks_all_damaged`. After the errors, `status` showed nothing, and one flipped byte gave `EIO`.

**Cause.** Only an image from an unmarked primary ended a mark, and a marked replica repaired no block.

**Fix.** `DamageVerifier` reads marked ranges and lost blocks again. A mark of the whole copy that came from read errors is stored as an empty list of ranges, which no release wrote, and ends once the log and all layers read correctly. A marked replica repairs blocks. A follower's damage can now end within a session, so the primary starts a new one to tell that from a delayed acknowledgement. `status` names the marked replicas.

**Test.** `RepairTest.marksEndWithReadErrorsOfAllReplicas`, `blockIsNoLongerLostAfterReadErrorsOfAllReplicas` and `ReadErrorSimulation`.

**Cost.** Lasting damage is read again every minute. A whole-copy mark that 0.4.0 stored has no recorded cause, and still needs a full image.
