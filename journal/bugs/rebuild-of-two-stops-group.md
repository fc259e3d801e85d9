# Rebuilding two replicas on half-full volumes stopped the group

Found by a model tester of 0.4.0, with `rebuild_of_two_stops_group`. The command exited with 0, both repairs stayed `waiting_for_space`, and no read or write succeeded in 100 s.

**Cause.** The same as with [two rolled-back disks](rolled-back-disks-stall-group.md). Also, the command checked no space.

**Fix.** One named replica now discards its copy. A rebuild that would leave one intact replica is refused, unless an image fits on another running replica, or all are in sync and
each named one has a tenth of an image available, which covers the difference between the replicas' compactions.

**Tests.** `RepairOnHalfFullVolumesTest`. Its case of two followers was expected to fail before; the refusals were written with the fix.

**Cost.** Reads and writes wait 20 s longer than the copy takes. One wire field. The check does not reserve the space, so other groups can still take it; `status` then says so.

**Rejected.** Refusing every rebuild whose image does not fit beside the old copy. Naming the two wrong replicas one at a time can copy one from the other, so the operator would have had no way to repair them.
