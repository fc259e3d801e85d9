# A child of a timed-out freeze froze the server after its thaw

Found by a model tester of 0.4.0 (`late_freeze_outlives_thaw`). The server stayed frozen for good.

**Cause.** `timeout` returns when its own child exits, and neither kills nor awaits the rest of its process group.

**Fix.** The script kills the group, thaws while any member is alive, and thaws once more afterwards.

**Test.** `FreezeProcessTest.leavesNoProcessOfAFailedFreeze`.

**Cost.** None.

Waiting first and thawing afterwards could deadlock: the process may be blocked by the part of the freeze that succeeded.
