# A hold missed a copy that was in flight

A known issue, reproduced by an independent, model-run test of backups. The link was cut during a copy's last chunk, `backup hold` exited with 0, and the copy stayed unheld.

**Cause.** The copy took its hold from the last offer before that chunk, and ignored later offers.

**Fix.** The receiver logs the copy's arrival, and follows the offered hold until the sender ends the copy. The sender ends it only on an answer to an
offer that is newer than its last hold change. A hold or unhold of the copy itself ends the inheritance.

**Cost.** Two small log entries per copy.

**Tests.** `BackupCopiesTest.appliesHoldChangeToCopyWhoseArrivalIsUnconfirmed`. `RunbookIT` checks every copy's hold again.
