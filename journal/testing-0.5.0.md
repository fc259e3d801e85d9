# Testing the fixes of 0.5.0

All testers were models, and ran the product as users, on 3 + 3 or 5 + 5 nodes over loopback. Each load ran once unless a count is given.

## New tests of 0.4.0

Three testers found 18 bugs. Only `forgotten_copy_joins_new_history` lost data. At least nine were already leads from reading, so the leads are worth running.

| Load | Size | Result |
|---|---|---|
| A checked history with large groups, disk removals, wipes, rebuilds and old disks | 35,604 writes, 43 resyncs | No violation. One point was gone at 39.9 s of a `keep` of 40 s, not investigated |
| The same with `EIO`, `ENOSPC`, `EDQUOT` and `EROFS` injected into one node of each region | 20,568 writes, 34 injections that hit | No violation. One failed `ftruncate` or `pwritev` halts a node at once |
| Repairs with removals, `from:` disks and large deltas | 3,613 comparisons | No difference |
| A witness with `strict` and `hold`, one-way drops and pauses | 13,246 writes, 6 automatic takeovers | No second writer. The checker had no planted violation, and does not check that a due takeover happens |
| Data of 0.2.0, upgraded and exported, also under faults (3 seeds) | 1,622 disks, 16,554 writes | No difference |
| Exports and imports under kills and pauses | 12 and 4 | All exact |
| Drains with kills on volumes up to 80% full | 7,721 writes | No error. The balancer once moved replicas off the emptiest node, probably because `UnaccountedBytesMeter` counted deleted copies |
| Six QEMU guests under random operations and faults (2 seeds) | 208 migrations, 107 takeovers | One bug. It compares no disk content |
| `virsh migrate --live`, and a cluster on IPv6 | Once each | Held, without TLS |

## Attacks on the fixes

The usual cause of a regression was a new fence, claim or pacer that had been tested only against the fault
that it was made for. Plain use broke it: a migration's source that reconnects, a verification from a timer, a copy that fails. `journal/bugs/` has each one.

Three attackers found 13 bugs, of which 7 were regressions. These held: one rolling upgrade from 0.4.0, with 10,097 checked writes and rebuilds on both releases, and a byte-checked fuzz
of restores, disk changes and failovers without node faults. Not attacked: the fixes of access control, of recovery, of thin disks, small reads and log gaps, the later fixes of managed servers, and the fixes of the attackers' finds.

A second model reviewed the changed tests of five areas. Three of the writers' tests were weaker than before, and were tightened again, as were these:

- `PointReader.awaitExpiry` excused any claimed point, so a leaked claim passed. It now excuses those whose read failed, and one more for a node that dies just after a read.
- `DiskLifecycleSimulation` excused the removal of any unwritten `from:` disk without a backup. The copy must now also be incomplete.
- The simulator's `Operator` forced a clear on the product's word. It now needs its own record of an open connection.
- `DiskSet` excused `STALE_CLIENTS` whenever the product awaited a confirmation. Two of the region's nodes must now have crashed. A handle that attached before a clear stays excused, as the fix requires.
- `YamlFilesTest` and `SupportBundleTest` cover the unquoted numbers and the bundle's redaction, which `GroupFileValidatorTest` and `SupportBundleIT` no longer reach.
- The adapted `restore_as_group_drops_start_after` and `fenced_server_takes_handover` now accept only the expected outcome and refusal.

The adapted `region_recover_skips_added_node` proves less than the original, because its operator names the missing node. The original still fails. A further model read the remaining changes. `CredentialDirectoryTest` and `NodeTlsTest` are as strict as before. These are weaker by intent:

| Test | What can now pass |
|---|---|
| `CrashRecoveryIT` | The refusal of the survivor's clients without `@EPOCH` |
| `StateLimitsTest` | The refusal of new groups at five eighths of the budget |
| `HandoverTargetsTest` (a known issue) | A cold start that has read the first 512 bytes before the source overwrites them |

Running only the tests near a change let nine cases break unseen until the first full run. Three of them were a real regression.

## Tests of the first fixes (b3eeec01)

Three new testers found 22 bugs. All came from directed cases, and none from random faults.

| Load | Size | Result |
|---|---|---|
| Four checked histories with kills, cuts, old catalogs, region recoveries, read errors and steps of the wall clock | 30 minutes, about 130,000 writes and 180 resyncs | No lost write or wrong read. The run with clock steps filled its volumes after 3 minutes, and had no final verification |
| NBD clients, handovers and migrating QEMU and libvirt guests, on IPv6 with TLS | 51,000 modelled requests, 11 node faults | No wrong content. The seed drew no link cut |
| Recovery points, restores and `from:` disks under faults, and again through a rolling upgrade from 0.4.0 | 5,482 writes, 5,745 checks of backups | No violation |

Attackers of the fixes for commands, comparisons and space (23fe2a45) found 15 more, of which 8 were regressions. The request records caused two, by refusing a command's own second request.
A rule that refuses needs a test of every command that sends several requests under one ID.

An attacker of the fixes for clients and points (dc9d7304) found four more, one of them a regression. Not attacked: the fixes of these attackers' finds. Only read: the witness, the RPO suspensions, hooks and `PointSpace`.

A further model reviewed the changed tests. Four were weaker than before, and were tightened: `ChangedFilesIT`, `BackupRoutesTest`, `BackupCopiesTest` and `RestoreConsistencyTest`.
The adapted scripts of the comparisons accept any nonzero exit code, as their originals do. The adapted `restore_as_group_drops_start_after` does not check that its restore ends.
These were written after their fix, and never seen to fail: `RepeatedRequestsTest`'s enumeration, `PauseMonitorTest`, three cases of `BackupJobCompletenessTest`, and the added cases of the comparisons, of the libvirt template and of a paused hook.

One expected-to-fail test had failed in its set-up, and so showed nothing. Run such a test once without its annotation, and read where it fails.

## The cost of the fixes

`custody bench write --repeat 1 --runtime 5s --warm-up 10s`, on an otherwise idle machine with 32 cores, alternating ce79656e and f6c7bc0c. The figures are requests per second.

| Row | 0.4.0 | With the fixes |
|---|---|---|
| `depth1_write` | 838, 712, 1,045 | 430, 959, 897 |
| `random_write` | 21,010, 35,348, 12,717 | 17,941, 35,224, 32,177 |
| `random_read` | 304,431, 315,872, 324,397 | 276,004, 322,674, 310,951 |
| `forwarded_random_read` | 147,094, 146,405, 168,894 | 114,862, 148,774, 135,203 |

All ranges overlap, and the runs are too short to show a cost below about 10% for reads, or a factor of two for writes. Forwarded reads may be 8% slower. A resync was not measured.

## Leads that nobody has run

- A transient read error at a start may discard ZooKeeper's database (`MemberDirectory.loadHistory`). A failed `DurableSnapLog.append` does not reach the fatal handler.
- An unreadable record stops the witness from starting, and a full disk halts it when it stores a revocation.
- A stand-down under `on_isolation: hold` holds a guest's flush until the guest is killed.
- `--remove-disks` just after a migration's declaration may leave it pending. While the host's node restarts, it fences the server without waiting.
- A failover that fails omits the killed servers from its message.
- A `--purge` that a stand-down abandons, and one blocked copy of a point that blocks the others.
- A group whose every log record is unreadable at a start is absent on that node, and no later start looks for it.
- `group recover --lost A,B --accept-data-loss` can leave A's kept copy.
- The renewal of NBD keys, priority 1 for any team, a restore in place without the check of dependencies, and rereading `ca_file`.
- Retained log in bulk files may still refuse a resync. A cancelled incremental copy paces the next rebuild on ample volumes, and a paced 32 MiB write delays later commands.
- `CreditPool.grantWaiters` is quadratic in waiting small reads. `LogReplay` may end a gap that hid a replica's state record.
- A resync's estimate of freed space ignores readers' claims. A takeover's result does not name an incomplete disk that it removed.
- Both manifests unreadable at a start on all replicas (seen once): `status` does not name the renamed shards, and `group recover` says that no copy remains.
- Two rolled-back followers and a flipped bit on the primary: the group stayed down and `status` named no damage (seen once). `LogComparison.findWinner` may then pass over the primary.
- `LogComparison` confirms the end of a forgotten group's log although it has a gap. A loss that was recorded while the peers received images keeps their refusals.
- A forward step of the wall clock inflated lag and age (seen). A paced rebuild delayed a write of 32 MiB by 33 s, and `backup create` by 36 s (seen once).
- A managed migration failed four times with "a connection that is newer than the target's has written" after its source's node had restarted.
- `node stop-servers` may name a migration's target as killed. A guest that is paused through its monitor during a transfer is resumed.
- A full standby with one failed node may log `cut`. A `from:` copy can fill the standby. An apply that removes the daily entry and lowers another shortens the daily points.
- A repeated `witness reset` or `group recover` is replayed although the witness has restarted again or the first result was partial. A disk removal's polling can get `request_id_conflict` beside a large apply.
- With the peer frozen or without a quorum, a restore with `--region` and `--request-id` took 22 to 33 s, against 3 s with 0.4.0's command.
- The comparisons omit `PRAGMA user_version`, and changes beyond the end of a file system that is smaller than its partition.
- `PeerHosts` loses its fences when a replaced peer reports no hosts. A restore's result does not name the hosts that it fences. After a second wipe, a process record holds only the first CA.
- An exported `TMOUT` may end a hook. `PointSpace.estimateRecentBytes` counts up to 8 days under a weekly schedule.
- With a witness, one node that loses it during a cut holds its groups, and a region whose disks all hang is never taken over. Both stand in the manual, and have no test.
- Not tried at all: racks, drains onto full volumes, thinning of points older than a day, and bulk backup jobs and delayed applies under faults.
