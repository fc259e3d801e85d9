# `group apply` created an empty twin of a group that it had just seen

- **Found by** an independent, model-run test of jobs, plans and the API.
- **Symptom.** After a replacement, and before the survivor had reached it, the unchanged file created the group in the new region, and so
  split it.
- **Cause.** The command held both dry runs and did not compare them.
- **Fix.** A group that one region holds is left out of the other's file. If the holder is only the standby, the file is refused with
  `not_active`.
- **Tests.** `GroupCommandsTest.createsNoGroupThatOtherRegionHolds`.
