# A resync that did not fit passed its point of no return

**Found by** an independent, model-run test of suspected faults of the core (rows H5 and T4; S16's pinned branches by reading).

**How it showed.** With five nodes, a stand-down was `done`, the followers filled up, and both regions showed `resyncing` for good.

**Cause.** The check added the branches on the primary's node to the followers' space, and knew only its own shard's reservations. It also counted
blocks alone, while a bulk file has a page before each chunk. That stalled `resyncsOnVolumeTooSmallForBranch`, whose workload had been reduced.

**Fix.** A branch counts as free only if every in-sync replica has it and no backup uses it. Reservations cover the node. A full volume packs its
incomplete deltas, and the check keeps 1/128 for indexes. The survivor reports `standby_full` during a resync.

**Failed attempts.** Packing in slices took the reserve and freed nothing, because a run's bulk files are freed only together.

**Remaining.** Writers can take the space later. Resyncs of different primaries have [their own fix](resyncs-of-different-primaries-fill-volume.md).

**Tests.** `BranchSpaceTest.refusesResyncThatFitsOnlyOnNodeWithAnotherBranch`, `namesFullStandbyDuringResync`, and
`resyncsOnVolumeTooSmallForBranch` with its original workload.
