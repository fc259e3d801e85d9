# Are the tests that changed for 0.4.0 as strict as before?

This is a model's independent reading of the changes from 0.3.0 (39542fc8) to 887da313 in the existing tests, oracles, history checker, models and planted bugs.
The reader wrote none of them. A verdict rests on reading unless it names a run. No seed or seed count changed, and the two earlier Spin models changed only in comments.

## Weaker, and restored

| Test | What the change had dropped | Result with the check restored |
|---|---|---|
| `ShardMemoryTest` | The queue depths beside three stalled groups fell from 9 and 6 to 1 and 1 | **Failed: a regression.** A request that the pressure threshold delayed was no waiter of the pool, so nothing was reclaimed. ca01d240 fixes it by a share rule, with depths of 21 and 14 |
| `ReplicaPlannerTest` | A node with 9% free space gave away 20 of its 60 replicas. The replacement covered only a node that its own replicas fill | **Failed:** no replica moves. The [new placement](placement-by-bytes.md) had accepted that cost. 4a9dd0a7 counts those bytes, and leaves the restored assertions unchanged |
| `WriteBudgetTest` | Three of its four cases had no port: 32 MiB at once beside one stalled group, 16 MiB at once beside many, and a repeated release | Pass, in `FairShareTest` and `CreditPoolTest` |
| `RepairTest`, slow rebuild | It counted only full copies, so any number of incremental ones passed | Passes with at most one |
| `BackupCopiesTest.omitsNoChangeInCopyWithoutFork` | The copy jobs no longer had to end | The second job ends as `done`. The test now blocks the first one's fork on purpose |
| `ServerStopTest`, kill after an abort | `endsWith(": db")` also matched the new clause "still stopping" | The stored result never says "killed", because it precedes the kill, which the audit trail names. That is true and intended, so the name and the assertion now say so |
| `QueuedWritesTest` | The limit of 3 s became 200 ms of idle time, which one write at a time would also meet | The old limit was wrong: in seeds 1 to 6, the last 40 writes took 1.0 to 9.7 s with no idle time. A new check that waiting writes overlap passes in seeds 1 to 8 |

## Weaker, and not restored

| Test | Change | Verdict |
|---|---|---|
| `FairShareTest`, the port of an expected failure | 12 stalled groups and 6 s, after 100 groups and no wait | The wait is now bounded, but grows with the number of groups. The NBD reference says so |
| `ReplicatedLogTest` | The appends of 90 groups no longer share 6 batches | Follows from one flow per group. The acknowledgements' batches are counted exactly |
| `BackupUseIT` | A copy may send 3 to 4 times the diverged bytes, after 2 to 3 | The copy now includes the fork, whose content is checked. The tolerance is unchanged |
| `NetworkFabric` | Where heartbeats pass the queue, it is fair instead of FIFO. Order holds only within a flow | Easier for latency and harder for ordering, like the new transport. The model has no FIFO socket buffer behind the fair queue, so its latencies are optimistic |
| `WireSchemaTest`, `MessageFuzzTest` | The golden cases allow zero invocations | Protocol 5 has no release, so they check nothing. Remove `allowZeroInvocations` when the files of 0.4.0 are recorded |
| `StoreModelTest` | It aborts an import before it deletes the target | Without that, 11 cases fail, because a deletion now closes the group's import. `Follower` also aborts first |
| Several planted bugs in `simulator/` | A directed test runs instead of `SimulationTest` | The bugs are equivalent, but these runs no longer show that the random oracles catch them. The ported patches were read, not run |

## As strict, or stricter

| Tests | Reason |
|---|---|
| `BranchSpaceTest`, `LostBackupBlockTest`, `PeerBranchTest`, `SecondSplitTest`, `RestoreTest`, `CrashedResyncIT`, `FlappingLinkIT`, `ResizeReportIT` | They close or clear a client that now counts as stale. Their faults and content checks are unchanged |
| `LateWriteTest`, `ReleasedDataIT`, `RunbookIT`, `TlsClientsIT`, `CheckIT`, `DamagedShardIT`, the storage `RecoveryTest` | They check more. The last two damage both manifests where they expect a lost shard |
| `OperationsSimulation`, `RandomOperations`, the history checker | They gain operations and checks, so each seed has another schedule |
| `ContentOracle` (51d1c610, 0d7d27ef), `RequestOracle`, `BackupCatalog`, `Site` | The exemptions cover only new things: forks, recovery points, hold records and `kill_server`. The fork check takes its first epoch from the fork under test, so it can skip a wrong fork that precedes a restore |
| Other cases of `ServerStopTest`, `ProcessDriverTest` | Results are compared with the real kills. The expected failure moved to a driver that remembers no stop |
| `ServerMoveSimulation`, `ShardSupervisorTest`, `ServerStopTest` | The cases for instances of 0.2.0 went with their code. A node now refuses to adopt one, which is tested |
| `GroupRoutesTest`, `MaintenanceTest`, `BaseIntegrityTest`, other cases of `ReplicaPlannerTest` and `QueuedWritesTest` | Each expected failure is an ordinary case with the same or more assertions |
| `HeldGroupsTest`, `LateAnswerTest`, `PartialLinkFaultTest` | The expected failures lost only their annotation |
| `StrictPolicyTest` | The reseed case has the same assertions, with and without an earlier write. It no longer requires that a write during the reseed is acknowledged |
| `SlowNodeResyncTest` | Three split groups instead of one, with the same limits |
| `BulkPayloadTest`, `ReadCreditsTest` | Entries no longer wait for a flush, and reads are no longer refused. Both assert the new behaviour exactly |
| `ChangeRequestsTest`, `IdleCopyTest`, `ServerResultsTest`, `GroupVerifyCommandTest`, `LogRetentionTest`, `BulkFilesTest`, `UnreadableRangesTest`, `InvalidUseTest`, `DamageUnderWritesTest` | Set-up or interfaces changed |
| The simulator's `StaleClient` | It sends DISC only after its writes are answered. The assertion is unchanged, and applies to more writes |
| `FailoverTest`, `EventLoopBlockingTest` | The first still compares the whole history, in which a creation now has a request ID. The second reads one more hole |
| `ReplicaPlannerTest.redirectsWaitingDrainAndCancelsWaitingMove` | It expects the same node after the first round, and then an exact final placement that counts other files |
| File and space counts in the storage tests | They grow by exactly the second manifest |
| Reproduction script `returning_node_keeps_abandoned_log` | It adds one `attachment clear` |
| Reproduction script `fenced_guest_disconnects_tools` | It drops the tool's write, which is now refused. The read still detects a closed connection |
| Load script `backup_fuzz` | It adds forks and points. It is no replacement for the original: it writes with `@EPOCH`, and no longer compares `change_list` between regions |

## The four checks that 0.3.0 had loosened

| Commit | Verdict |
|---|---|
| 0ed6e4eb | Restored to the original condition |
| 4ef5f707 | Restored. Both cases run |
| 270edada | Restored. The checker and the random simulations force no clone, drill or creation, and some seed must reach the refusal |
| a8779638 | Rightly not restored verbatim. A write with data behind `ENOSPC` fails the oracle again, and only zeroing may pass, as 0.3.0 documented. A restore may remove mirrored writes, but its backup must now hold them |

## The test of each known bug of 0.3.0

"Run" means that the reader disabled the fix, and saw the first named test fail.

| # | Bug | Test | Basis |
|---|---|---|---|
| 1 | A stale client overwrites the survivor | `StaleClientsTest.refusesWritesUntilTheEntryIsCleared` | Run |
| 2 | A wrong MTU ends the RPO | **None reproduces it.** The `wrong_mtu` audit passes on the old code too, and no test injects that fault. `RpoSuspensionTest.holdsWritesWhileAStandbyWithAQuorumAnswersNoQuery` covers a probable cause | Read |
| 3 | A strict group inherits a pause | `RpoSuspensionTest.strictGroupInheritsNoPauseFromItsName` | Read |
| 4 | A reused name escapes the RPO | `RpoSuspensionTest.holdsWritesUnderANameThatWasReusedDuringAShortCut` | Read |
| 5 | A drain ends with two copies | `MaintenanceTest.countsCopyOfDrainingNodeThatLeftInSyncSetOrStopped` | Run |
| 6 | A follower serves zeroes | `UpgradeTest.rebuildsReplicasThatLostBlockBeforeEndOfBase`, `DifferingReplicaIT` | Read |
| 7 | An upgraded group never resumes | `UpgradeTest.resumesIfNoOtherMemberCanAnswerTheCheck`, `MaintenanceTest.reportsRecoveryAsRunningWhileGroupAcceptsNoWrites` | Read |
| 8 | A mistyped VM parameter passes | `ServerResultsTest.refusesFailoverAndItsDryRunIfTheTargetCannotStartAServer`, `ServerValidationTest`, `VirtualMachineIT` | Run |
| 9 | XFS allocates holes | `XfsFileVolumeTest.allocatesNoSpaceBetweenAscendingWritesToBase` | Read. It is skipped where a loop mount is refused, as in the reader's run. It ran and passed in CI |
| 10 | A changed spec is not audited | `SpecAuditTest` | Read |
| 11 | Untrue results | `ServerStopTest.abortedFailoverNamesAKillAfterTwoPrimaryFailures` and `replacesAHungServerWhoseHostRestartsAfterItsStopWasAborted`, `GroupRoutesTest`, the drill case of `RestoreTest` | Read |
| 12 | Missing copies are not shown | The console's `nodes.test.js`, `GroupRoutesTest` | Read |
| 13 | A split group has no flag | `PeerRecordStatusTest`, `JobRoutesTest.reportsAGroupThatMayBeSplitAsFailed` | Read |
| 14 | A hole read blocks the event loop | `EventLoopBlockingTest.readsWritesAndMirrorsWithoutBlocking`, which exempts the calls of a known issue | Read |

## Second review: e065d9b4 to c9fd3622

A model that wrote none of these changes read them. Another restored the weakened tests, and ran each against a planted bug where the table says so.
No seed, seed count or Spin model changed. No restored test found a bug in the product.

### Weaker, and restored

| Test | Change | Repair and result |
|---|---|---|
| `PartialLinkFaultTest.holdsWritesAfterTheStandbySlowlyReplacesItsPrimaryUnderLoad` | It lost its load, a transform that set the backlog flag of each batch, together with that flag | A second case gives the followers' stores a real backlog. That starts after the first delta, which a backlogged follower now delays by design. A report that omits such followers **still passed**, so the case also checks the reports, and now catches that |
| `BulkPayloadTest`, shared payloads (86f56b88) | Two checks were gone: followers that get the payload later than the primary, and the consequence of a lost one | A late payload is fetched once by each follower. A follower that missed one stays an entry node, and an entry node that lost one is avoided until the fallback ends |
| Planted bugs `lost-payload-never-times-out`, `queued-payload-counts-as-lost` | The ports were coarser: one removed the fetcher's whole periodic step, and the other also replaced its timeout | They now remove only the timeout, and only the progress condition. **`BulkPayloadTest` missed both,** although a comment claimed a queue longer than the timeout. Two new cases catch them |
| `CatchUpWindowTest` | Deleted with its case for a delay that a sync causes | `IntakeCreditTest.keepsThePathFullBehindSlowSyncs` covers the credit. No test covers the follower's early acknowledgement during a catch-up |
| `QueuedWritesTest.sendsWaitingWritesTogetherAndAppliesThemInOrder` (826a6dc8) | It read index -1 when the last write sent was write 1. That state now counts towards the limit of 200 ms, which is no weaker | **Write 1 is resent, rightly.** The test drops replication for 4.2 s, so a follower takes over when that ends. The old primary refuses its 32 writes, and each is sent once to the new one, write 1 a millisecond before write 2. The test now allows a resend only after a change of term, once and in order |

### Confirmed, or left as it is

| Test | Change | Verdict |
|---|---|---|
| `ChunkCodecTest.refusesBlockThatFailsItsChecksum` (aaab34c9) | The same assertion, through the new encoder | Run: it fails without the block check |
| `SpillablePayloadTest` (147abd3b) | Four writes instead of five before the volume fills | Run: it fails without 1f2f31fc |
| `BackupCatalog` | It ignores the retention of scheduled points, and the time of supersession of every backup | Read: only `RecoveryPoints` sets that time |
| `FollowerShareTest` | Deleted with its case for a small window after an idle period | Not restored: `IntakeCredit` keeps its window while idle. A path that has slowed meanwhile gets one window of the old size, up to 64 MiB. The effect was not measured |
| `ChunkEncoderTest` (aaab34c9) | The assertion that no base is read while the link has room is gone. `EncodedTransferTest` covers throughput instead | The commit intends those reads |
| The history checker's `CellCodec` (f9669a2a) | On the third disk, a block of the same write that is misplaced by a multiple of 61 blocks passes. The other two disks detect every misplacement | References need equal blocks |
| `AccessControlTest` | The route of a server's logs is a new exemption from the audit | Open: audit it if logs count as sensitive |

### As strict, or stricter

| Tests | Reason |
|---|---|
| `RequestOracle` (f65cc6f6) | A branch that is kept again after a deletion is now required, not merely allowed |
| `SilenceMonitor` (f65cc6f6) | The doubling restarts only at a creation, and the full base period is still required. The epochs come from the history under test |
| `EventLoopBlockingTest`, `RepairTest`, `UnguardedWritersTest`, `FairShareTest`, `IncrementalRepairTest`, `IncrementalCopyTest`, `LostMachineIT` | They lose exemptions or gain assertions and cases |
| `PrimaryChangeTest`, `SlowReceiverTest`, `SlowNodeResyncTest` | The expected failures lost only their annotation |
| `BranchSpaceTest` (f7cede7d) | The set-up closes a client. The assertion is unchanged, but the former expected failure may have come from that client instead of the stated bug |
| `RestoredRegionTest` | It requires the new fence and clears it. The fault and the final check are unchanged |
| `FlippedBitIT` (d00019a5) | It expects the byte's repair instead of the file's deletion, and still checks the block and the in-sync set |
| Other cases of `BulkPayloadTest`, `ChunkRelayTest`, `SendWindowTest` | They assert the new protocol with exact counts or unchanged limits |
| Other cases of `ChunkCodecTest`, `PayloadServerTest`, `RecordChecks` | Every case of `ChunkPayloadTest`, `PayloadCacheTest` and `ServerMoveSimulation` has a port |
| `EqualChecksumsTest`, `StoreFixture`, `CheckedStateMachine`, `StormModel`, the other fixtures | Interfaces changed, and limits did not |
| The history checker | It gains faults, clients and promises |
| The other ported planted bugs | They read as equivalent. All patches applied at efed8549, and none was run |

## Third review: 5575e578 to 38707d82

A model that wrote none of these changes read them. No seed or seed count changed. No restored test found a bug in the product.

### Weaker, and restored in 95c552d8

| Test | What the change had dropped | Basis |
|---|---|---|
| `BackupChangeCommandsTest.restoresNothingThatIsTakenOverDuringItsCopy` (217430c0) | The CLI saw a takeover through both regions' APIs. The port kept the link up, so nothing tested that a restore after its copy needs the peer's answer. `PeerStepsTest` now cuts the link | Run: without that rule, only the new case fails |
| `BackupChangeCommandsTest.namesRestoreInItsCopy` (217430c0) | It had no port. `PeerStepsTest` now tries to delete the backup during the copy | Run: it fails if the copy names no restore |
| `BackupLifecycleTest.expiresOnlyFinalStateThatIsNotHeld` (217430c0) | The deletion after an unhold could take 10 s. The reader's lease now ends before the unhold, and the deletion must be immediate again | Run: passes |
| `ServerMoveIT` (202c1bee) | That `--complete` fences an attached source. The hook no longer does so, and no other test ran the option alone | Run: passes |

### Weaker by design

| Test | Change | Basis |
|---|---|---|
| The console's case for a cancelled takeover, and `PlanCommandsTest` (217430c0) | Stand-downs are now submitted with the takeovers, so a cancellation or timeout no longer precedes all of them. `PeerStepsTest` refuses one whose takeover is missing. No test cancels a waiting stand-down | Read |
| The console's case for a reload (217430c0) | Both groups keep north. Other cases apply a mixed plan, but not across a reload | Read |
| `LogReclaimTest`, scattered burst | Less than half of a burst may reach the base, after none, and the workload is larger. Scattered blocks now fold from the log | Read |
| `EncodedPayloadTest` (a8f334ed) | The follower first measures its slower network, but is no longer forced to choose the encoding | Read |
| `AccessControlTest`, `LimitedTokenTest` | The two login routes need no token, and the RPO report is not audited. None changes anything. Only the identity provider records a sign-in | Read |

### As strict, or stricter

| Tests | Reason | Basis |
|---|---|---|
| Planted bugs `lost-payload-never-times-out`, `queued-payload-counts-as-lost` | Each removes one condition, and its new case in `BulkPayloadTest` catches it | Run |
| The other tests that 097c112a restored | They add cases and assertions with unchanged limits. `SyncTrackingStore` only moved its delegation | Read |
| `LogReclaimTest`, restart | It opens a new fixture. The earlier form passes too | Run |
| `ScheduledPointTest.logsNothingForAnIdleGroup…` | It compares with a group without a schedule, whose entries `RpoHistoryRecordingTest` limits | Read |
| `PlanAndFailoverIT`, `JobRoutesTest`, `PlanJobCommandsTest`, `ServerResultsTest` | They follow the new steps. `TAKEOVER_PENDING` moved to `PeerStepsTest` | Read |
| `NetworkFabric`, `WireCodec`, `PayloadCreditOracle` | Recycled buffers are overwritten, and encodings need a grant too | Read |
| The history checker, `RandomOperations`, the models | They gain promises and operations. A cut from the witness excuses no broken connection | Read |
| `AdmissionQueueTest`, `WriteEncoderTest`, `VirtualMachineIT`, the fixtures and the other ported planted bugs | Interfaces changed, and limits did not | Read |

## Fourth review: 3c82a25d and 3b8b25a9

A model that wrote none of these changes read them, and ran none. All three are confirmed.

| Test | Change | Verdict |
|---|---|---|
| `WitnessIT` (3c82a25d) | It waits for the status that explains the hold | As strict. One output must still contain all three texts, and the held write must still fail. Each node asks the witness once a second, so the old test required more than the product promises. That cause was read, not measured |
| `FullDiskIT`, `SmallVolumes` (3c82a25d) | If the full standby mirrors the 24 MiB, its volumes are filled again and the check is repeated once | As strict for a standby that ignores its reserve, which fails both rounds at the old limits. In 2 of the author's 3 instrumented runs, the nodes freed 20 to 38 MiB of their own files, and 28 to 53 MiB stayed free. A violation in the first round alone would now pass; asserting the free space after a mirrored round would detect it |
| `SequentialWriter.verifyPrefix` (3b8b25a9) | The overload benchmark's audit accepts base data behind the prefix | Identical for a disk without a base. With one, each range must equal the next write or its base, so a gap, a torn write, a lost base block and stray data all fail. Every changed block differs from its base, so no base counts as a write |

## Fifth review: c134ee49

A model that did not write the change read it, and did not run it.

| Test | Change | Verdict |
|---|---|---|
| The console's `backup.test.js` | It reloads the page before its check | As strict. It does not check that an open tab refreshes by itself |
| `ResyncPriorityIT` | None | It failed once on an overloaded machine and passed afterwards. [The likely cause](link-scheduler.md#resyncpriorityit) is the data in flight in the previous order |

## Sixth review: fd538111 to 6e53a373

A model read every change to an existing test in this range, and ran none of them. It wrote only added cases, in `OrderedRecoveryTest`, `OidcTokensTest` and `RequestLimitsTest`.
No seed changed and no planted bug was removed. `SlowNodeResyncTest` failed after 1e20f4a2, and 603fb7cd fixed the system without changing it.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `FaultInjector`, `DiskSet`, `Operator` and `Deployment` (803b7076) | A recovery that accepts a loss is followed by `attachment clear`, and a write may get `STALE_CLIENTS` until that is done | As strict. The product promises that refusal. It is excused only for a write that was sent between the recovery and the clear, in that group and region, and each run must now complete the clear |
| `SimulationTest.completesEveryOperationInSomeSeed` (803b7076) | Each operation must complete in 5 of the scenario's 150 seeds or, failing that, in 10 of 300, after 1 of 30 | As strict: the same rate, and one lucky seed no longer suffices. The second batch adds to the first, and its seeds are checked too. With `simulator.seedCount` below 59 it requires nothing |
| `QuiesceIT` (60280a85) | Two servers on one host, and the kill also deletes their directory | Stricter. Each server's exact sequence of freezes and thaws is still compared |
| `DeploymentStormIT` (76c1708f) | The groups take recovery points, and the kills come 7 s later | As strict. The kills still precede the heal, and the points are verified too |
| `FullVolumeSnapLogTest` (384f4050) | It no longer loads `EmbeddedMember` | As strict. The class under test now sets the same padding of 1 MiB |
| `StormModel`, `DeltaTransferTest`, `EncodedTransferTest`, `PlacementSimulation` | They model the commit credit and the growth meter | As strict. No limit changed, and the fake receivers grant the former fixed 56 MiB. A placement run also waits for the growth to settle |
| `CommitCreditTest` (603fb7cd) | New expected values | No fault test: it is one day old, and follows its formula |
| `StandbyReserveTest` (5b06ab86, reviewed afterwards) | It compares each node's smallest size over 4 s, because a log of one page comes and goes every 2 s | As strict. The comparison is still exact, and any block that stays raises the minimum |
| 20 planted bugs | Ported to the action classes, or given the test that catches them | Their `Test` lines were read, and the patches were not run |

## Adapted reproduction scripts and planted bugs

A model that wrote none of the fixes adapted these. Each adapted script holds on 0.4.0, and fails on 0.2.0 with the original symptom. No final check changed, except in the last script. A second model compared the seven with their originals, and agrees.

| Script or planted bug | Why its set-up or test no longer works | Change |
|---|---|---|
| `delete_erases_unconfirmed_backups`, `plan_omits_silent_split_groups` | A group still answers queries after two of its replicas have failed | Seven nodes, and all three replicas of one group fail |
| `second_split_keeps_first_branch`, `restore_picks_stale_region`, `returning_node_keeps_abandoned_log`, `old_member_overwrites_replacement_region` | Their clients close without `DISC`, and so count as stale | One `attachment clear` |
| `fenced_guest_disconnects_tools` | A write to a disk that a server owns now gets `ESHUTDOWN` | The tool only reads, which detects the closed connection |
| `changes-added-below-undo-runs`, `shared-base-folded` | No seed of `IncrementalCopyTest` catches them | `ExtendedReplicaTest` checks the two rules directly. It shows no wrong content, only the broken rule |
| `skipped-bulk-fsync`, `restore-backup-compared-with-standby`, `chunk-staged-across-gap` | No promise of `SimulationTest` fails | They name directed tests. The patches are unchanged |
