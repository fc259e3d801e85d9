# A base that was truncated before the upgrade reads as zeroes (open)

**Found by** an independent, model-run test of the upgrade.

**How it showed.** Release 0.2.0 wrote a base. On one replica, `N.base` and `N.checksums` were both cut to half their length before the first start of the new release.
That replica reported no damage, and served zeroes as the primary, although two replicas were intact.

**Cause.** Data of earlier releases gets its file lengths and its lower bound from its first recount, which trusts the files.

**Rejected.** Treating a recount below the recorded count as damage. In 0.2.0, the first fold after a restart subtracts no overwritten or trimmed block. An intact base of 8 blocks that were
overwritten after a restart therefore records 16, as does a base of 16 blocks that was cut to 8. No check on one node can tell them apart, and this one would mark every replica of a healthy group as damaged.

**Open.** A fix must compare the replicas' content at one log index before an upgraded replica serves reads. That needs a new exchange between replicas, and was not built.

**Test.** `BaseIntegrityTest.reportsTruncationThatPrecedesUpgrade` is expected to fail. It has one store, so a fix must extend it to several replicas.
