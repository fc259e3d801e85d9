# Reads failed for blocks that two replicas held intact

Found by a model tester of 0.4.0, with `distinct_checksum_damage_fails_reads`. Each replica had lost another checksum page, and none was repaired.

**Cause.** A marked replica was no source for any range.

**Fix.** Followers report their damaged ranges. A damaged primary sends one member at a time the ranges that it has intact, and hands over to a member whose damage is a part of its own. Each step shrinks the marks, until only the ranges that all replicas lack remain.

The first version failed with two pages lost on each replica: two images discarded the logs from which the third replica, which had left the set, had to catch up. A damaged primary now waits up to 10 s for such a replica.

**Test.** `DamagedRangesTest.replicasRepairEachOthersRanges`.

**Cost.** That wait. A replica with a whole-copy mark supplies blocks, but no ranges.
