# Rebuilding two replicas on half-full volumes stops the group (open)

Found by a model tester of 0.4.0, with `rebuild_of_two_stops_group`. No fix has been attempted.

**Cause,** according to the tester. The new copies wait for space, and the old ones are discarded only while the group is serving.

**Test.** `RepairOnHalfFullVolumesTest`, expected to fail.
