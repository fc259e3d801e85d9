# The controller chose a node on which the copy did not fit

**Found by** an independent, model-run test of operations.

**How it showed.** A repair put a group of 200 MiB on a node with 150 MiB available, although another had 670 MiB, and the group kept two copies. With no fault, the rack rule
moved a replica back to the node that it had just outgrown, and that move never ended.

**Cause.** The controller did not know a group's size, and took every node with 5% free as a target. The primary sends an image only where all of it fits.

**Fix.** Each node publishes the sizes of its replicas that take at least 1% of its capacity (`LargeReplicas`). Optional moves need a target on which the group fits, and a repair prefers one.

**Rejected.** Moving a replica away from a node on which it does not fit: a partly stored copy makes its node look like that too, so a copy could restart without end.

**Cost.** One estimate per replica every 5 s, and a larger liveness record. Sizes are rounded up and unfinished copies count whole, so a move can wait although it would just fit.

**Left over.** The choice was not revised afterwards, which is [a bug of its own](waiting-copy-kept-its-target.md).

**Tests.** `ReplicaPlannerTest`, from `repairsOnNodeThatFitsTheCopy` on, and `MaintenanceTest.publishesRoundedSizesOfLargeReplicasOfInSyncMembers`.
