# An independent review of correctness

## Problem

The simulator passed, but it never changed a spec, pinned a snapshot, restored a whole region or stepped a clock. A reader
who wrote none of the code went through custody, mirror, group, gateway, jobs and replication, looking for lost writes, wrong
answers, halts and stuck groups. No way to lose an acknowledged write was found.

## Defects

| Defect | Evidence before the fix | Fix |
|---|---|---|
| A label or parameter with an unpaired surrogate (`"\ud800"` in JSON) passed validation, and the CBOR encoder throws on it. On a shard's loop that halts the node | The exception, in the codec alone; the halt was not run | The encoder substitutes U+FFFD; stored text is refused (`CborTest`, route tests) |
| A restored standby whose log had grown back to exactly the known index was taken as unchanged | `protected` with lag 0 for the test's 120 s, while the standby lacked a mirrored write | A record at the same index supersedes if it differs (`DivergenceTest`, `RestoredRegionTest`) |
| A sender restored from old media numbers its deltas below the one that the standby has staged | `catching_up` for the test's 120 s | The standby discards a staged delta that the sender does not retain (`RestoredRegionTest`) |
| Age used the wall clock alone | Age 0 s after 70 s, following a backward step or a failover to a slower clock | `WriteTimes` (`WallClockTest`) |
| Without a common snapshot, the oldest local one was reported as the fork | 0 diverged bytes instead of 12,288 | No fork, all stored blocks, unknown lag (`DivergenceTest`) |
| A primary without followers kept every poll and every query of the peer | 1,002 and 541 queued in 1,000 s, per group | Limits of 32 per request type and 16 queries (`StalledGroupTest`) |
| A primary that resumed from a pause took the missing heartbeats for a cut, and left enforcement | A write was acknowledged 81 s after the oldest unmirrored one, with an RPO of 60 s | A pause restarts the grace periods (`LagEnforcementTest`) |
| `in_sync_replicas` listed members that must still catch up | Reading | They are omitted (`GroupRoutesTest`) |
| A dry run overwrote the space reserved for a resync | Reading; no test | It no longer does |

The equal index was first dismissed as too rare to matter, and then appeared by accident in a test of something else. A
restart and one peer record add two entries, which is as many as a small delta had.

For the clock, the first idea was a logged group time that never runs backwards. One node that is briefly a year ahead would
move it for good, and no later downtime would be counted. Each replica now notes monotonic times in memory, and the log is
unchanged. The time before a replica applies a write, as across a restart, still depends on the wall clocks.

## Suspicions that proved wrong

The simulator now grows disks, adds disks of the maximum size (differently on each side of a split) and writes to their last
bytes, digests pinned snapshots across seals and reseeds, makes dry runs, and creates a group in one or both regions during a
cut, with a takeover or release before seeding. None of that failed in 3,200 seeds, nor in 3,000 with enforcement.

- A reused disk number shows no old data: the seal returns the blocks and the layout to the fork together.
- No command was found that can throw while it is applied. The primary applies each to its proposed state first.
- No reply was found that never comes. Scans end, fresh queries expire, and a stop ends with its grace period.
- Zero-length requests are refused at the gateway. A group with 4,096 disks was checked by reading only.
- The production codec decoded or refused 50,000 mutations of each captured message under a 256 MiB heap. The samples cover
  every message, request and reply type (`MessageFuzzTest`).

## The change to `FaultScenario.repairRegion`

The test is as strict as before. The repair phase waits for the old condition and one more, under the same timeout, so it can
only fail more often. `hasConverged` was rearranged into an equivalent form. The fault mix, seeds and checks are unchanged.
What no longer occurs is a second disk failure while the first disk is still damaged, which the scenario's own statement of one
failed disk at a time always excluded. One side effect: the new condition reads every replica, which reports damage and starts
its repair. The phase therefore cannot show that the scrub alone finds damage, but it never asserted that.

## Open

- Handlers trust a message that has a valid checksum and decodes. One with a missing component, from a defective or hostile
  node, can halt the receiver. The fuzz test covers the codec, not the handlers.
- A delta that needs a block lost on every replica never completes, and enforcement then holds the group's writes until the
  policy is changed to `report`. Found by reading.
- A standby without space is reported as `catching_up`, which does not say why.
- A status reply holds every backup's spec. By estimate, some twenty backups of a spec at all its size limits would exceed the
  40 MiB frame, and the encoder throws on that. The request table also grows by one entry per request, for good.
- The replica planner counts a member that must still catch up as settled. That can start a move early, but replication
  drops no copy until all the listed replicas are verified.

## Review of the storm and disk speed changes

A model that wrote none of them read every product change from "Share the cluster options of four benchmarks" to "Let a write
wait out a short shortage of space". It found no way to lose an acknowledged write, to understate the age, or to report
`protected` beyond the RPO.

| Defect | Evidence before the fix | Fix |
|---|---|---|
| A standby's primary that cannot commit kept every chunk that waited for its staging budget. Its own queries made the sender start the delta again | 1,035 replies to a delta of 32 chunks, after 1,000 s without followers | Waiting chunks are dropped after 10 s without a commit (`StalledGroupTest`) |
| Disjoint runs were left for a fold, which a staged delta or a long cut postpones. Planning takes quadratic time in their count, on the event loop | No merge among 320 runs | They are merged above 256 (`RewritePlannerTest`) |
| Bulk appends postponed all rewrites, for as long as a seeding lasts | Reading | "Bound the bulk data that postpones rewrites" |
| Saturated high-priority work left one task a turn for the other groups' reports | Reading | "Give low-priority deferred tasks a share of a late turn" |

Suspicions that proved wrong: a bulk file and its directory entry are synced before the reference is written; a sender that the
outbox forgets is closed in the same tick, and returns its read permit; and none of 2,016 truncated or altered configuration
files makes the new reload throw anything that would halt a node.

### Changed tests and oracles

| Change | Verdict |
|---|---|
| `EnforcementPeriods.isPeerSilent` | As strict. It adds only `protected` with an unreachable peer, which was `peer_unreachable` before, so the same 15 s are excused. All three RPO bugs are still caught |
| `ResyncCrash`, `ResyncStep`, `StepHold`, `ResyncReportsIT`: a breakpoint on every node | As strict. A follower cannot apply an entry before the held primary has, so the held node is the primary, and it is the one killed |
| `ResyncStep`: two steps named a method that had been removed | Repaired in this review, with `offerChunk` and `createCommand`. Both still precede the chunk's log entry |
| `ResyncPriorityIT`: the remaining time only had to be positive | Weaker. The old 1% restated a formula that the product no longer uses. It now must be within a factor of 10 of bytes over rate, which catches a wrong unit; `CompletionForecastTest` checks the accuracy. The priority assertions are unchanged |
| `RandomWorkload`: half of the writes are bulk entries | Wider, with the same oracle and the same random draws |
| `InMemoryVolume`: a truncation is durable at once | The worst case for a file that is truncated too early |
| `SendWindowTest`, `RecoveryTest` | Still exact, with the new window and format version |
| `ShardLoopsTest`: 5 tasks instead of 200 | Stricter |
| `LargeDiskIT` | The same `rchar` counter |
| `SimulatedNode`: a quarter of the boots skip unchanged blocks | Added in this review, because no seed ran that switch |
| All others | Moved imports, new signatures or added cases |

Seven new planted bugs and `skipped-bulk-fsync` show that the tests reach the new paths. The history checker's groups have
6 MiB, which is enough: it catches `bulk-chunk-without-blocks` as `CRASH_CONSISTENCY`. `StoreModelTest` missed
`file-disposed-during-read` in 60 seeds, so `BulkFilesTest` now has that case. Of the older patches,
`retried-takeover-acts-again` applied but no longer compiled, and `automatic-takeover-undamped` was listed for `SimulationTest`,
which has no check of the doubling; `AutomaticTakeoverTest` catches it.

### Promise check

Each seed was new and ran once, on an 8-core machine. None violated a promise of docs/concepts/guarantees.md.

| Code | Seed | Options of `check run` | Acknowledged writes | Backups |
|---|---|---|---|---|
| Before the fixes | 7101 | `--groups 16` | 112,872 | 163 |
| | 7102 | `--operations` | 79,760 | 94 |
| | 7103 | `--audit-rpo`, 4 faults | 19,629 | 32 |
| After the first fix | 7201 | `--groups 12`, on tmpfs | 81,563 | 150 |
| | 7202 | `--tls`, 2 isolations, a kill and a wipe | 19,570 | 82 |
| | 7203 | `--operations --nodes 4` | 58,328 | 71 |
| Final | 7301 | `--groups 16` | 93,394 | 122 |
| | 7302 | `--operations --groups 12` | 120,996 | 98 |
| | 7303 | `--audit-rpo`, the default 5 faults | 17,982 | 40 |
| | 7304 | `--tls --nodes 4`, 2 isolations, a kill and a wipe | 37,359 | 58 |

On the final code, the simulator passed 3,000 seeds from 7,300,000 in each of its first two scenarios and 1,500 in the third, and
`StoreModelTest` 2,000. Earlier code passed 3,500, 1,750 and 3,000. The final code's tests caught all 42 planted bugs that need
no real processes, and the history checker the 11 of its 18 that touch a changed file.

A power loss among bulk files was tested only on the in-memory volume, and a file system that refuses to open a file with
`O_DIRECT` not at all; `FileVolumeTest` covers a refused write.

## Independent review of the changes since 0.1.0

The changes to fencing, custody, backups, replication and the wire format were written in parallel. A reader who wrote none of them
compared the service's code and every changed test with release 0.1.0. The API, CLI and console were read only where a question led there.

### Faults found

| Fault | Reproduction | Fix |
|---|---|---|
| A block was damaged on two replicas, and the intact third was down. A restore as a group, a copy, and the mirror of a restore in place stored it as lost for good. After the node returned, the group was `protected` although its standby answered `EIO` | The three `...IfIntactReplicaIsDown` tests of `LostBackupBlockTest` | A marker is stored only after every replica of the placement has refused the block |
| The backups of restores in place by 0.1.0 were recounted one at a time, behind every other comparison. The rest still showed 0 B, which is what `backup delete --empty` selects | `ReleasedBackupFiguresTest`: 12,288, 0 and 0 bytes for three equal backups | The label and the list of changes do not depend on the recount having been logged |

For the first fault, making exports wait too would have needed no new request field. It was rejected: an export is how an operator
rescues data from a degraded region, its manifest lists the ranges, and it can be repeated. The cost of the fix is that a restore
waits at such a block, and so does a client's request that needs it, until the absent replica returns or is replaced.

### Failpoints

All 16 steps of `ResyncStep`, and the holds in `FlappingLinkIT`, `ResyncReportsIT` and `ResyncCrash`, stop at the same durable state as
the debugger's breakpoints did. Several conditions are narrower, because they name the request or group. The handler is read once from
a JVM property, its only implementation is a test class, and no code sets a property from a request.

### Changed tests

| Test | Verdict |
|---|---|
| `Operator.isOwnRequest` | Weaker: it ignored a custody change by any other operator. It again exempts only the takeover of the peer's failover |
| `MessageCodecTest` | It had lost the null element, which is restored. An absent collection is now an empty one by definition |
| `CrashedResyncIT` | Equal: the two ignored fields are new, and every field of 0.1.0 is compared |
| `SpaceShortageTest`, `FullReplicaTest`, `FullDiskIT` | They fill two or three nodes, because one full node must no longer refuse writes. That case has new assertions |
| `GatewayTest` | Stricter: a late write is rejected after any delay |
| `TransportFaultTest`, `Site.checkAuditTrail`, `flows.test.js` | Equal or stricter |
| `NodeProbes` | A wait also tolerates subclasses of `IOException`. Its condition is unchanged |
| `ProtectionContinuityTest` | It accepts `unknown` just after a failover, as now required, and still never `protected` |
| `Simulation`, `RandomOperations` | The same seeds draw from more operations, so each is another schedule than in 0.1.0 |

### Suspicions that reading refuted

- Trimming the request table cannot make a request act twice: every dropped entry is at or below `trimmedRecordCount`, so its request has expired.
- A release that failed with `final_snapshot_missing` does not count as having acted in the request table, but no job retries a failed row.
- Restores and the filter of unchanged blocks carry checksums over, so a marker never becomes readable data.
- A takeover entry of 0.1.0 cannot replay as a recovery from a backup, because 0.1.0 refused a takeover without a snapshot.
- A delayed `DiscardCopy` cannot erase a replica that has rejoined, because its session ID is lower.
- Labels are normalized outside `GroupSpec`, so decoding cannot merge two specs and shift the numbers of `SharedValues`.

## Review of the oracles changed for feature pairs

A reader who wrote none of these changes compared each with the check that it replaced. Five of six were weaker. Restoring them
revealed no fault of the product.

| Change | Verdict | Now |
|---|---|---|
| `DiskSet` accepted `NO_SPACE` once two nodes had been full | Weaker: for the rest of the run, and for reads too | Only for a write, with two nodes full between 3 s before it and its reply |
| `BackupCatalog` ignored `lostRanges` | Weaker: any label could claim any loss | A label may list only the block that the run damaged |
| `RegionRecord.hasActed` includes `servers_not_running` | Right, and the history must still match exactly. But a false `servers_not_running` used to fail the run | That result fails every run whose simulated servers always start |
| `PeerLossScenario` skipped its check of the newest data for restores and deletions | Weaker: any version passed, even after a refused restore | The disks hold the newest data or the restore's source. The remaining region's restore keeps what it replaced, its deletion is recovered whole, and a group created again is empty |
| `RequestCheck` groups the requests that share an ID | Stricter. For a single request the counts are the same, but now per region, and a failover excuses one takeover in the peer's log instead of any changes | Unchanged |
| `GroupWriter` excuses a failed fence after an unanswered write through another gateway | Weaker: any error was excused, and each rejected fence excused the next | Only a closed connection is excused, and a fence that a running gateway rejected excuses none |

## Review of the bulk path and the write queue

A reader who wrote none of it read the concurrent bulk writer, archive references, forwarded payloads, bulk loops, the write queue
and the send windows, and found no data loss, wrong result, halt or permanent stall. The changed tests compare as follows.

| Test | Verdict |
|---|---|
| `LinkSchedulingTest.startsLargestFlowEarlyIfItCannotFillLink` | **Weaker.** All flows are now slow, instead of only the largest. The old workload takes 26.3 s against the limit of 21 s, a regression that remains. The new workload still fails without the critical path |
| `BulkFilesTest.foldsDuringLongSeeding...`, now `foldsDuringEndlessCatchUp...` | **Weaker, by design.** The old workload leaves 40 bulk files against the limit of 24. One delta's files and manifest now grow with its size; only a layer with over 16 deltas has the old bound |
| `StoreModelTest` | Weaker only for a group with an unsynced bulk entry, as the store's contract now is. It also checks each group's own sync |
| `SendWindowTest` | The initial window no longer depends on the node count, so that case is gone. One equality became a lower bound, which is weaker |
| `SyncTrackingStore`, `WriteThrottleTest`, `AdmissionQueueTest`, `CompletionForecastTest`, `LargeRegionTest` | As strict |

Reading refuted these suspicions:

- A reference is logged only after its record is synced. Truncations and terms queue behind it, and a checkpoint captures only logged state.
- No ordinary path brings a block with a wrong checksum to `BulkJob`. A chunk is verified when it is decoded or decompressed, a catch-up verifies each record that it reads, and a lost block's marker counts as valid.
- A payload cannot join another term's entry, because a follower accepts only its own primary's term and boot ID.
- A write that waits for a clone's gap cannot block the copy that fills it, because chunks have a separate queue.

## The feature pairs' replaced checks

A reader who did not write them checked the four replacements of 05171650. Each removes an expectation that the product's documented
behaviour contradicts: protection while paused, a lag of 0 under a continuous writer, a driver after a recovery without
`--start-servers`, and an unmanaged writer on a managed disk. The final comparison of the disks is unchanged, and restores and
deletions, which had skipped the check of the newest data, now have one.

## A connection flood exceeded the descriptor budget

`HostLimitsIT` sometimes counted 2,407 to 2,522 descriptors, where connections may take 2,304 of 4,096. The first guess was a brief peak,
from ports that close a refused connection on another thread than the one that accepts. Flooding one port at a time with 2,500
connections showed something worse: with TLS, ZooKeeper's client port held all 2,500. ZooKeeper reads its handshake limit in the
constructor, before it knows that the port is secure, and so never enables it. The test probably passed whenever the 10 s handshake timeout
had closed those sockets before its count.

The port now uses the same `ConnectionLimit` as the others, and the test opens 2,500 connections to it instead of 600. The first guess was
right for the recovery port (103 descriptors for a limit of 64), whose listener now waits for each close. The bulk loops took three
descriptors for each core without a bound, and are now part of `DescriptorBudget`.

## Tests changed for peer branches, folding under backups and base compression

A reader who wrote none of these changes compared the tests, oracles and planted bugs of 8b90e8b8 and 148aaedf.

| Test | Verdict |
|---|---|
| `NetworkFabric` | As strict. Only batched messages get the new delay |
| `HostLimitsIT`, `GroupModel`, `RetainedBackupsTest`, `StoreModelTest`, `StormVerifier`, `LinkSchedulingTest` | Stricter. The last has its old workload back |
| `Operator`, `CustodyChecks`, `ContinuityChecks`, `RequestOracle`, `Site` | By design. Originals are still counted exactly; `awaitSecondCopies` and `BranchOracle` check the rest. `Site` does not check the audit event of an automatic `keep_branch` |
| `PeerLossScenario`, branch deltas | By design. It trusts the takeover's message to say whether a delta reached the disks |
| `PeerLossScenario`, a recovered older backup | **Was weaker:** a recovery from before the scenario also lowered the expected version. Those are now skipped |
| `BackupCheck` | **Was weaker:** a copy could survive its deletion, and a deletion in either region excused a branch backup. A requested copy is exact again, and the deletion must be in the branch's source region |
| `FullVolumeTest`, `LogReclaimTest`, `GarbageFilesTest` | By design. A fold needs space for one slice, starts at the space limit, and reuses no run |
| `CompactionPolicyTest` | By design. The bound of 48 runs above a backup is gone, because such a layer is folded; a split's layer keeps the bound of 320 |
| `BaseCompressionIT` | The same byte limit with every block changed, but only on a slow link. An identical rewrite on a fast link is now sent |
| `StormTest` | The old cases are unchanged. Two new limits were fitted to results: a protected delta may lose 1.4 s to background flows on a full link (first 5%, 0.3 s), and 2 s on busy nodes. Without the pause of background flows it loses 1.8 and 8.5 s. They detect regressions, and do not show that branches use only idle link time |
| `LargeDiskIT` | By design; see below |
| `FlappingLinkIT`, `StormIT`, `TrimmedDataTest`, `BackupFixture`, the scenarios and console tests without split mirroring | As strict, but with a setting that is not the default. `FlappingLinkIT` and `StormIT` also run with the default |
| `BackupUseIT`, `BulkBackupsIT`, `RunbookIT`, `bulk-backups.test.js` | By design: each backup has two copies |
| `RestartTest.highestLogWinsOverTwoRolledBackDisks` | Refused: its stall was cut from 30 s to 4. It is restored, and the wait for the third copy is now 40 s (`restart-without-one-machine.md`) |
| `AdmissionTest`, `RecoveryIT`, `RegionHealthIT` | By design: four of five members elect, and two complete copies resume |
| Planted bugs | The ported ones plant the same faults. Two went with their code. `branch-reaches-live-disks` replaces `delta-accepted-by-active-region`. `SimulationTest` and the branch tests do not catch the removal of a standby's epoch check alone |

`LargeDiskIT` changes 10 MiB on each side. The nodes read 10.5 MiB until the group is protected, and 188 MiB in all (measured). The design
predicts 190: 20 to send, 20 to compare the backup, 60 for six replicas to fold, 60 to copy the old blocks out, and 30 to move the second
copy out of the log. The reads were not attributed by measurement. The old limit of 100 MiB still applies until protection.

Branches and copies also changed the meaning of assertions that nobody had edited:

| Test | Problem | Correction |
|---|---|---|
| `CrashedResyncIT` | The branch could deliver the survivor's data before the kill in the reverse delta | The target group has no branch at those steps, and has one at the earlier steps |
| `CheckIT` with `--operations` | It could read only the automatic copy, delete the original, and then report that backup's writes as lost | It also reads the original before that deletion |
| `FullDiskIT` | The link healed before the volumes were filled, so a branch could prevent `insufficient_space` | It fills them first |
| `FullDiskIT.fillCompletely` | A replica that had left the in-sync set cannot rejoin on a full volume | It waits for the replicas first. In a failed run, the preceding step had evicted that replica, and its rebuild ended seconds before the restart |
| `outage.test.js` | It expects no backup in north, which gets the second copy | No split mirroring for that group |
| `ResizeReportIT` | The last backup could be the copy of the peer's | It selects originals |
| `FeaturePairsIT` | Protection no longer implies that the last write has reached the drill's snapshot | It waits until the group is mirrored |
| `BackupUseIT`, `FlippedBitIT` | Deletions, byte counts and flipped bits overlapped the automatic copy | They wait for it |
| `RunbookIT` | A copy that completes during `backup hold` can miss the hold | It checks the originals, as it did before there were copies |
