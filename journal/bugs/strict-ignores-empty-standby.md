# `strict` acknowledged writes while the standby was known to be empty (R8)

- **Found by** an independent, model-run test of suspected faults of the core: 20 writes were acknowledged after `region pair --replace`.
- **Cause.** The age counts from the last acknowledged snapshot, and `LagControl` did not ask whether the standby still has it.
- **Fix.** No write is acknowledged while the standby's record lacks that snapshot.
- **Cost.** A `strict` group is held from the start of a reseed, where it had one more RPO.
- **Test.** `StrictPolicyTest.holdsTheFirstWriteOnceTheStandbyIsKnownToLackItsSnapshot`.
