# A write that met repairable damage got EIO

- **Found by** reading the code, and then reproduced in the simulator.
- **Symptom.** A write of part of a block that was damaged on the primary alone failed with `EIO`, although two replicas held the block.
- **Cause.** Whether damage could be repaired was one flag of the primary, which every report of damage overwrote. A write's error waits for the
  earlier entries to commit, and read the flag only then. A read of a lost block, or an error from a clone's origin, could clear it meanwhile.
- **Fix.** The flag is gone. `PrimaryContext.reportCorruption` returns `REPAIR_PENDING` or `CORRUPT_DATA`, so each reply carries its own verdict.
- **Rejected.** Reading the flag earlier in `DiskWriter` would have fixed this caller only.
- **Test.** `DamageUnderWritesTest.completesPartialWriteOfRepairableBlockWhileAnotherBlockIsLost`.
