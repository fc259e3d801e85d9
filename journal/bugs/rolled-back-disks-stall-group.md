# Two rolled-back disks on half-full volumes stop the group (open)

Found by a model tester of 0.4.0, with `rolled_back_disks_stall_group`. No fix has been attempted.

**Cause,** according to the tester. The newest replica needs a second one to serve, and neither outdated copy gives up its space until it does.

**Test.** `RepairOnHalfFullVolumesTest`, expected to fail.
