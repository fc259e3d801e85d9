# Checking restores, drills and failovers

## Problem

Restores, drills, copies, deletion and automatic takeover had only directed tests, by their author. The simulator and the
history checker both assumed that a group's content only moves forward: whatever was once mirrored is in every later image.
A restore or a deletion breaks that legally. The checks below were written by a model that had written none of the product.

## Design

| Option | Outcome |
|---|---|
| Add the operations to the existing scenario, and excuse whatever follows a restore | Not built. Every seed would have had a weaker oracle |
| Make a restore a node in the tree of versions | Not built. A restored image equals an old one, so an image would no longer name its version |
| Run one operation at a time against an exact model | The directed tests do this. It meets no second operation |
| Record sessions, and replay each region's history afterwards | Chosen for the simulator. Epochs order sessions against events, so no operation has to be awaited |

In the replay a region's disks are known exactly, except after a release or a stand-down, when they may have come from the peer. Such
an image must be one that the group once held, which excludes the writes of clones, and must hold every lag claim of an earlier
epoch unless a restore or a creation lies between the two epochs.

The history checker keeps its lineage. A write that an image lacks is excused only if a restore's backup holds it and the image
descends from that restore. Without a restore the rules are the old ones, so `--operations` is a flag and the default run is unchanged.
A clone's writes take their IDs from the origin's counter but are not recorded as its writes, so a leak shows as a write that no client sent.

## Defects found

| Defect | Found by |
|---|---|
| `takeover GROUP.drill` set `split_brain_risk`. A drill has no peer to clear it, so `drill stop` was refused for good | Reading, and 9 of the first 200 seeds |
| The standby of a deleted group created its name again although the peer had already done so and released it | Reading. 600 seeds missed it; `RestoreTest` now has the case, and failed before the fix |
| A clone took any entry under its request ID for its own creation, such as one of a failover from the peer region, and would have reported `done` | Reading; not reproduced |
| A deposed primary of a clone could pass on `unknown_backup` from its origin, after its successor had released the backup | Reading; not reproduced |

Three failures were the checks' own. A simulated client attached with the epoch of a deleted group that was then created again, so
its session was ordered before the creation. The recorder waited for a session after a restore although the writers had stopped. In seed 1527 a delayed
spec change acted in the standby region after its final takeover. The first guess, that it had acted in the old active region, left the
seed failing. The specs are now compared before that takeover.

## Changes to fault tests

| Change | Verdict |
|---|---|
| `WriteThrottleTest`: the age of a settled group below two thirds of the RPO, for 1 to 100 groups | Weaker for one group, whose bound was a half. Restored, and it passes. The other cases are new or stricter |
| `Simulation`: failovers among the random steps | Two more of 17 steps diluted every seed's commands. The original mix is back, and failovers are in the new scenario |
| `Operator`: ignores the peer's request IDs | Wider than a failover needs. It now ignores only takeovers |
| `DiskClient`, `GroupOracle`, `Site` | Stricter: claims from the lag and from acknowledgements, and the audit trail |
| `CustodyChecks`, `Administrator`, `ReseedTest`, `RestoredRegionTest`, `ModelPrimaries` | The same assertions on a renamed reply |
| `DeltaTransferTest` | As strict. It compares the staged content, and still requires one rewind for a gap |
| `DamageTest` | As strict. An export must deliver nothing after the damage, where it had to throw |
| `InvalidUseTest`, `ReferenceLayers`, `RandomWorkload` | Stricter. A query between unrelated layers is now legal, and is compared with the reference |
| `MessageFuzzTest`, `FaultScenario`, `NetworkFabric`, `InMemoryVolume` | As strict or stricter: the wire codec, shutdowns in a separate test, reordering between stripes, cache misses |
| `FlappingLinkIT`: link bytes from the data's entropy, not from its blocks | The old lower bound is wrong on a link that compresses. The upper bound, which shows that the resync is incremental, is tighter |
| `MemoryBudgetTest` | Follows a new division of the budget, with the same two properties |
