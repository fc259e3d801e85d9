# A base that was truncated before the upgrade reads as zeroes

**Found by** an independent, model-run test of the upgrade.

**How it showed.** Release 0.2.0 wrote a base. On one replica, `N.base` and `N.checksums` were both cut to half their length before the first start of the new release.
That replica reported no damage, and served zeroes as the primary, although two replicas were intact.

**Cause.** Data of earlier releases gets its file lengths and its lower bound from its first recount, which trusts the files.

**Fix.** The first start records where each such file ends. The replica asks the others for every layer's data extents beyond those addresses (`TailVerifier`, `DiskTailCheck`).
If another has data where it has none, and no entry has written that range since the query, it is damaged and is rebuilt. Until the check has passed it does not serve as the primary,
unless it is the only member or all members are damaged.

**Rejected.**

- Treating a recount below the recorded count as damage. In 0.2.0, the first fold after a restart subtracts no overwritten or trimmed block. An intact base of 8 blocks that were
  overwritten after a restart therefore records 16, as does a base of 16 blocks that was cut to 8.
- Comparing the replicas' counts or file lengths. Replicas fold independently, so those of intact bases differ.

**Cost.** Two messages and one field of the manifest. Once, after the upgrade, a group waits one round trip for each layer and partition, and another for every 4,096 extents beyond the files' ends.

**Open.** A range that was zeroed in the middle of both files before the upgrade still reads as zeroes. To find it, the check would have to scan every checksum file before the group serves.
So does a truncated range if the earlier release later folded data beyond it, or if the replica that answers first lacks it too. `group verify` finds these on a primary.

**Tests.** `UpgradeTest` and the tail check tests of `BaseIntegrityTest`. `BaseIntegrityTest.tailCheckFindsHoleThatPrecedesUpgrade` is expected to fail.
