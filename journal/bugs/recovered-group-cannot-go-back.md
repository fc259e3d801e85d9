# A recovered group denied its points

A model tester of 0.4.0 found it, with the script `recovered_group_cannot_go_back`. `--at` found no point before the deletion.

**Cause.** Every creation cleared the lineage.

**Fix.** A clone of the group's own backup takes that backup's lineage.

**Cost.** None.

**Tests.** `PointLineageTest.survivesTheRestoreOfADeletedGroup`.
