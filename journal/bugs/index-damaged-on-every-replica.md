# No replica can be rebuilt while every remaining one has a damaged index (open)

**Found by** reading the journal (row S17). It takes damage on two disks at once, which is outside the failure model. No read is wrong.

**Cause.** An image is the merged content of each layer, and a damaged index hides which addresses its run holds.

**Rejected.** Lost-block markers for the index's range would make the new replica count as intact. The others would then be rebuilt from it, although each may still
hold what the source cannot read. The range can also span terabytes. A run that stands for the unreadable range is safe, but could never be folded, and blocks
every later fold of the new replica. The right fix reads the range from another replica, as a block repair does, and needs a repair protocol for extents.

**Test.** `RepairTest.wipedReplicaIsRebuiltAlthoughEveryIndexIsDamaged` is expected to fail.
