# A range that a base lost under 0.2.0 still read as zeroes

**Problem.** The [first fix](base-truncated-before-upgrade.md) compared only the addresses beyond the ends of a base's files, and accepted the first
answer. It missed a range lost before the ends, and a range that two replicas had lost. Worse, the recount of 0.3.0 then wrote hole markers over such a
range, so a base that has been through 0.3.0 cannot be told from an intact one.

**Options.**

| Option | Cost on a node with 94 TB, extrapolated | Verdict |
|---|---|---|
| Digests of the data among the replicas | Reads 94 TB, which is 13 hours at 2 GB/s | No. Data blocks have checksums already; only holes are unproven |
| Compare the extent lists in the background, and serve meanwhile | None | No. It serves zeroes until the check gets there |
| Let each read of an unproven hole wait for its own comparison | No outage | Not built. Copy-outs turn holes into zero extents of undo runs, so every query, delta and export would need the condition |
| Compare all extent lists before the replica serves | Reads 183 GB of checksums, once | Chosen. The upgrade stops the region anyway |

**Design.** `GroupImage.holesVerified` is absent in all released data, so every such replica is checked. It needs an answer from every other in-sync member.
Both sides scan in the background, four scans per shard at a time, and the layers advance together so that the page cache serves all but the first.

**What the wider check made dangerous.** One flipped bit in a hole's entry makes a replica list a block that was never written. Both intact replicas would
have declared themselves damaged, and been rebuilt from the corrupt one. A mismatch is therefore confirmed with a query for that one block, which the
other replica must read and verify.

**A cycle.** A member with an old disk never answered, and could catch up only through an image, which waited for the check. It now answers without
extents when its log lacks the requester's applied entry.

**Tests.** `UpgradeTest.rebuildsReplicasThatLostBlockBeforeEndOfBase`, `UpgradeTest.keepsIntactReplicasIfAnotherListsBlockThatItCannotRead`, and
`BaseIntegrityTest.holeCheckFindsHoleThatPrecedesUpgrade`, which was expected to fail. `keepsHoleCheckAcrossRecountFoldAndRestart` no longer asserts that
the first query starts at the end of the file, because it starts at address 0.
