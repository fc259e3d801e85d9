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
| `FlippedBitIT`: waits for the block in a base file and in a run | It no longer waits for the log's copy to go, but requires the backup's copy and the reseeded one. The assertions are unchanged |
| `ResyncPriorityIT`: 8 MiB instead of 5 before it measures | More time to settle, and the same assertion. It injects no fault |
| `OperationsIT`: the group count from `group list` | Stricter. The expected value came from the metric under test |

## A handshake storm

`check run --audit-rpo --tls` violated `BOUNDED_LAG` in all 8 groups. Three seconds after two paused nodes resumed, every group
reported `peer_unreachable`, enforcement ended, and the held writes were acknowledged. The machine's load of 65 on 8 cores was the first
suspect, but machines that ran nothing else failed too.

| `--audit-rpo --faults pause,pause,pause` | Violations in each run |
|---|---|
| Without TLS | 0 |
| With TLS | 24, 24 |
| With TLS and the fix, on the same two seeds | 0, 0 |

Each of about 40 connections was dialed again every 500 ms, beside its earlier attempts. By estimate those TLS handshakes exceed the
audit's 400 kbit/s, so none finished and no heartbeat passed; the bytes were not measured. With TLS, `Dialer` now starts no attempt
beside one whose TCP connection is established. A cut still gets a new SYN every 500 ms.

## Planted bugs

All 52 patches were caught, but two not at the first attempt:

- The default seeds missed `read-without-lease`, which 2 of 977 seeds of the first scenario catch. `DeposedPrimaryTest` now does so
  every time, and the checker did too.
- The checker missed `enforcement-ends-at-failover` in one of two runs with `--faults kill`. The documented command adds `pause`,
  which gave 8 violations.

| Patch | First failing seed | Promises violated on real processes, in one run |
|---|---|---|
| `automatic-takeover-without-period` | 0 | `GUARDED_AUTO_TAKEOVER` 32 |
| `clone-write-drops-rest-of-block` | 3 | `EXACT_RESTORE` 1, `ISOLATED_CLONE` 14 |
| `copy-sends-nothing` | 2 | `KEPT_BACKUP` 11, `EXACT_RESTORE` 7, and two others |
| `drill-reads-live-standby` | 8 | `ISOLATED_CLONE` 12, `CRASH_CONSISTENCY` 4 |
| `failover-without-final-snapshot` | 1, as a group that never recovers | `LOSSLESS_FAILOVER` 1, and three others |
| `held-backup-deleted` | 7 | `KEPT_BACKUP` 2 |
| `restore-backup-omits-head` | 5 | `EXACT_BACKUP` 27, `GUARDED_STAND_DOWN` 11 |
| `restore-keeps-attachments` | 5 | `FRESH_READ` 1110, and two others |
| `restore-keeps-current-disks` | 5 | `EXACT_RESTORE` 24, `CLEAN_RESIZE` 6 |
| `grown-disk-keeps-its-size` | Not run | `CLEAN_RESIZE` 36 |

The seeds ran in parallel, so a lower one may fail too. The simulated disks have five blocks, so the race between a clone's background
copy and its writes is left to `RestoreTest`, which catches `copy-replaces-client-write` and passed 200 seeds.

## Runs on the unmodified product

The first round had 11 runs on real processes, of which one met the handshake storm, and 56,771 seeds. Six seeds of the RPO scenario
failed through the oracle: it took a late reply from the region that had stood down for an acknowledgement under the other region's
enforcement. It now counts the enforcing region only, and those seeds pass.

The second round ran at "Record the limit on TLS dials", one run on each virtual machine of 8 cores. Nothing was violated. The
simulator ran 18,324 seeds of the first scenario, 20,616 of the RPO scenario and 8,607 of the operations.

| Seed | Options | Acknowledged writes | Backups | Failovers | Restores in place | Automatic takeovers |
|---|---|---|---|---|---|---|
| 301 | `--operations --tls --groups 16` | 177,296 | 127 | 24 | 35 | 12 |
| 303 | `--operations --groups 16` | 193,632 | 161 | 46 | 63 | 19 |
| 304 | `--operations --tls --groups 12`, with `isolate` | 121,619 | 139 | 25 | 57 | 16 |
| 305 | `--groups 16`, with `isolate` | 129,362 | 111 | | | |
| 306 | `--tls --groups 16` | 129,258 | 191 | | | |
| 302 | `--audit-rpo` | 17,744 | 40 | | | |
| 211 | `--audit-rpo --tls` | 23,062 | 40 | | | |

The two opt-in field reports passed once each, on a loaded machine: 300 s of congestion, and a backlog of 90 s. Hours of congestion
were not run. No check here has managed servers on real processes, or deletes the group that the recorder's writers use.
