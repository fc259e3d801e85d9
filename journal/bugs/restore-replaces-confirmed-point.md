# A restore uses an older point than the prompt showed

Found by a model tester of 0.4.0, with `restore_replaces_confirmed_point`.

**Symptom.** The point expired during the prompt, and `group restore --at --in-place` restored an older one with exit code 0.

**Cause.** The confirmation covered groups and epochs, and the primary selected the point again.

**Fix.** The job stores each dry run's message (`confirmed_messages`, as a clear does). The primary refuses the group if it selects another point, or would change other disks or servers, before the servers stop and again before it logs the restore. `backup restore` confirms its changes of disks and servers in the same way.

The first version sent the messages with the dry run that follows the prompt, so one changed group ended the whole command. A run on a terminal showed that, and `attachment clear` had done the same.

**Rejected.** Pinning the point during the prompt would need a logged claim from a dry run, which changes nothing.

**Test.** `RestoreConsistencyTest.restoreAtTimeIsRestrictedToPreviewedPoint` failed before the fix. `RestoreConfirmationTest` was written after it.

**Cost.** A refused group needs a new request ID. While the region has a node of 0.4.0, and for a row whose first dry run was refused for a retryable reason, only the command compares, just after the prompt.
