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

## Tests of 4345bb40

Three new testers found 18 bugs: 8 losses, 3 escapes from the RPO, and 7 lesser ones. All came from directed cases. Five of the losses were gaps in the fences across regions.

| Load | Size | Result |
|---|---|---|
| Checked histories on 3 + 3 and 5 + 5 nodes, and with a witness | 29.7 minutes under faults, 132,222 writes, 140 stand-downs, 16 automatic takeovers | No lost write or wrong read. The main checker detected its 37 planted violations. One run had no final verification, and in another the load's own overlapping connections fenced two of six groups |
| Managed processes and a QEMU guest with TLS | About 30 random operations, with 8 splits and 2 rotations of the CA | No violation |
| Bulk backup commands and applies under faults, each repeated | 14 rounds | No violation. The seed drew no `copy` |
| A rolling upgrade from 0.4.0, with 13 cuts | 355 applies, 114 restores, 78 resyncs, 2,409 comparisons of backups | No difference |
| Commands of either release on mixed nodes, with a witness | About 255 commands and 10,500 writes | No lost write. The longest stall was 1.7 s |
| Thinning over 65 stepped hours | 42 points | All 33 that the rules spare remained, byte-exact |
| Another rolling upgrade | 2,725 writes, 2,931 checks of backups | No violation. Two `hold` writers stalled for 15 s, on a busy machine |

Four attackers of the next fixes found 13 more, of which 6 were regressions. The worst [spread an outdated block](bugs/image-replaces-only-intact-block.md), because a fix took equal checksums for proof of a version.
A fifth attacked the fixes of these finds, and found [one more loss](bugs/failback-admits-fenced-client.md). The process tests found that [one fix](bugs/dead-connection-admits-peer-host.md) fenced rightful writers, which no attacker had seen.
Only read: the fixes of hooks, start order, thinning, read errors other than that one, hung disks, old ZooKeeper media and single sign-on.

### The scripts of earlier releases' bugs

Of 124 scripts, 114 held on 4345bb40. Two need an earlier launcher and were not run, and `planned_stop_needs_every_machine` is superseded by the rule that a restarted group waits for all its members.
Seven failed in their set-up. Their adapted copies hold, and a model that had not written them found each as strict:

| Scripts | Change |
|---|---|
| `recopied_backup_halts_node`, `empty_selects_unique_backup`, `selector_misses_backups_in_reseed`, `second_split_keeps_first_branch` | The client sends `DISC` before it closes |
| `stale_guest_writes_after_failback`, `stale_client_after_manual_failback` | South's rightful write uses `g/d@2` |
| `erasure_counted_as_divergence` | It sends the disk's size as a string |

The 124 include the four comparison scripts that write through nbdfuse. They held unchanged, but only while they move to the other side within the fence's 3 s.

The 48 scripts of `damage/`, `writers/`, `rpo/` and `recovery/` ran on a9d725dc, and 45 held. `region_recover_skips_added_node` is a known issue.
`confirmation_gives_up_last_copy` and `replaced_disk_stays_kept_copy` write after a restart during a cut, which the fence for old media refuses. Their copies first run `attachment clear`, and hold. A second model found both as strict.

### Changed tests

A model that wrote none of them reviewed the changes up to 44e3cbcf, and tightened two. `PostgresqlRowChangesTest` had excluded some rows unchecked.
`Deployment.standDown` had been given the peer's epoch, so that seed 15 passed with a stepped clock. That hid a real bug, which another change fixed, and was reverted.
A further model found the later changes to the witness's tests as strict, given that a takeover beyond the limit now needs an operator.

### The history checker's planted bugs

Ten of the 50 were run, once each, at a load average of 50 to 180. Eight were caught. `stale-branch-adopted` and `restore-ignores-attached-clients` were missed, because [a second guard masked each](bugs/checker-missed-two-planted-bugs.md).

## Tests of e01f220c, and of the last fixes

Three new testers found seven bugs, all from directed cases. One was a loss that needs three faults.

| Load | Size | Result |
|---|---|---|
| Five checked histories, one with a witness | 24 minutes under faults, 110,474 writes | No lost write or wrong read. Two rules of the checker were wrong, and were corrected. Four second copies were late on nearly full volumes, probably because readers without `DISC` kept expired points |
| A rolling upgrade from 0.4.0 with TLS and a witness, and one that loses north midway | About 21,000 writes | No lost write |
| Bulk commands under faults; racks and drains onto full volumes | 16 rounds; 32,058 writes | No violation |
| Hung disks, thinning on volumes that filled, old ZooKeeper media, and managed servers under faults | 21 commands; 26 stepped hours; 4 rollbacks; 101 instances | No lost write. One group ended without an active region, probably after a `superseded` takeover that the script did not repeat |

Three attackers of the next fixes found four regressions, none of which loses data. [One](bugs/successor-counts-as-fenced.md) is partly fixed.
Three stay open with a way out, because each old bug was worse: [a failback's silent fence](bugs/failback-fences-host-silently.md), [a stalled reseed](bugs/reseed-stalls-at-restored-lost-block.md) and [a stalled repair](bugs/wiped-former-replica-blocks-repair.md). The first and the last were fixed later.
Only read: the fixes of a flipped CRC32C, of the two bad sectors and of the idle time.

### Tests that failed now and then

| Test | Cause |
|---|---|
| `LargeDiskIT` | The product: [a logged command ended a node's idle time](bugs/command-ends-idle-time.md). Sampling each node's reads showed it in one run |
| `BulkBackupsIT` | The product: a copy arrived between the reads of a deletion's preview |
| `ResyncPriorityIT` | The product, probably: a burst of receipts tripled the link's window. A pause reproduced that, but not the failed assertion |
| `ApiIT.nextControllerContinuesWithQueuedGroups` | The test: at a load average of 140, two nodes reconnected between the listing that it awaited and the one that it checked. It now checks the first |
| `RecoveryIT` | The test: [it killed a primary during the mirror's commands](bugs/recovery-test-killed-mirroring-primary.md) |
| `FullDiskIT` | Not found: [a replica needed a full image](bugs/restart-on-full-volumes-discards-replica.md), once at a load average of 240 |
| `ResyncReportsIT` on 2 cores | Not found |

A tester found that the new cases of `clientThatThePeerHasFencedCannotFollowAFailback` waited 10 s before their write. They now write both at once and after that wait.
A further tester found the changes to `ApiIT` and `PointThinningTest` as strict, and the old assertions wrong.
Of the 156 planted bugs that `./test` chooses from, 155 were caught on e01f220c, most in one JVM and without an unpatched control. The other now names a directed test.

## The check of c0e3bd11

Each load ran once, at a load average of about 100.

| Load | Size | Result |
|---|---|---|
| Four histories, by a tester who wrote no fix | 31.9 minutes, 277 faults, 162 cuts, 171,706 writes, 302 takeovers, 120 resyncs | No lost write or wrong read. The checker detected its 39 planted violations. One violation of the RPO rule, below |
| The brief's flapping link and crashed resync, with recovery points | 600 and 3,001 groups | No violation. The copy of the script writes with `@EPOCH` and sends `DISC` |
| A rolling upgrade from 0.4.0 under load, with TLS and a witness | 3 + 3 nodes | No lost write |
| The demo on 2 cores, from a fresh clone | 3,428 orders, 142 s with the build | None missing |

The violation was a lag of 25.1 s at an RPO of 5 s, during a cut, without a sampled status that showed the suspension. No status of that region was sampled during the late acknowledgements, and another group on its primary's node already reported `cut`.
Three directed trials reported `cut`. So it is probably a gap in the samples, which is not proved.

Of the 308 reproduction scripts, 291 held unchanged in their first run:

| Others | Result |
|---|---|
| `region_recover_skips_added_node` | Fails. It is a known issue |
| `planned_stop_needs_every_machine` | Fails. It is superseded |
| `retried_hook_leaves_wrong_host`, `stopping_server_counts_as_frozen` | Their set-up failed with `unknown_driver`, 3 s after a reload of the configuration. Both held in a second run |
| The nine with copies above, and both `*_thins_clean_point` | Their set-up fails, and their copies hold. A copy of the last two no longer proves that thinning ran. A first copy of one, which asked for the condition a second time and as JSON, failed in its set-up |
| `orphaned_run_corrupts_repeated_result` | Its set-up meets the split's fence. A copy that first runs `attachment clear` holds |
| `renumbered_disk_hides_divergence` | Its set-up restores in north after south's takeover, which is now refused. A copy that first takes over in north, as the refusal says, holds |

No second model has reviewed the last two copies, whose final checks are unchanged.

## The cost of the fixes

`custody bench write --repeat 1 --runtime 5s --warm-up 10s`, on an otherwise idle machine with 32 cores, alternating ce79656e and f6c7bc0c. The figures are requests per second.

| Row | 0.4.0 | With the fixes |
|---|---|---|
| `depth1_write` | 838, 712, 1,045 | 430, 959, 897 |
| `random_write` | 21,010, 35,348, 12,717 | 17,941, 35,224, 32,177 |
| `random_read` | 304,431, 315,872, 324,397 | 276,004, 322,674, 310,951 |
| `forwarded_random_read` | 147,094, 146,405, 168,894 | 114,862, 148,774, 135,203 |

All ranges overlap, and the runs are too short to show a cost below about 10% for reads, or a factor of two for writes. Forwarded reads may be 8% slower.

[The manual](../docs/reference/performance.md#050-against-040) has the final code (c0e3bd11), on a machine that ran nothing else. The same commands had run on 8179679e, before the last fixes of storage, fences and the link's window:

| Figure | 0.4.0 | 8179679e |
|---|---|---|
| The storm's stand-down, s | 2.4, 12.3, 10.8 | 2.0, 2.1, 10.9 |
| Its mean group, s | 2.2, 11.5, 8.7 | 2.0, 2.6, 9.2 |
| Its last group, s | 3.6, 12.7, 11.6 | 3.2, 7.5, 11.7 |
| Depth-1 write, p50 ms | 0.87, 0.77, 1.09 | 1.01, 0.97, 0.85 |
| 4 KiB random writes, thousands a second | 80, 75, 60 | 56, 61, 70 |
| 1 MiB sequential writes, MB/s | 503, 488, 434 | 562, 466, 441 |
| Cached 4 KiB reads, thousands a second | 438, 423, 398 | 360, 385, 419 |
| The same through another node | 214, 199, 184 | 149, 156, 179 |

Forwarded reads were slower in all six pairs, by 3 to 30%. The cause was not examined.
The stand-down of about 11 s, which had been seen once, is frequent on an idle machine. Three runs on a busy one (fb3c4bde), which kept their logs, stood down in 2.1 to 3.9 s.
The final code had the stall in all three runs, so the change of the link's window may make it likelier. That was not measured by itself.

## Tests of af2e928b, and of the fixes that followed

Three new testers found 23 bugs, all from directed cases. Nine let a former client write, and one erased a later drill. Several had been listed as leads, and never run.
A fourth round of directed tests thus found more than the third, so the fences across regions are probably not exhausted.

| Load | Size | Result |
|---|---|---|
| Two checked histories, on 3 + 3 and 5 + 5 nodes | 13 minutes, 39,762 writes, 85 takeovers | No violation. All 2,100 writes beyond the RPO were followed by a status with the suspension `cut` |
| Region restarts and recoveries during splits, resyncs and failovers | 9 cases, over 68,000 writes | No lost write. None produced a kept copy |
| Nine QEMU clients with forced disconnections; managed servers with hooks | 94,495 and 20,277 writes, 32 node faults | No error or lost write |
| An upgrade with drains and a wipe; drains and read errors on full volumes | 307 and 904 checked writes | No difference |

A disk that is hot-plugged with a new instance number does cancel a pending handover, as the manual says.

Three attackers of the fixes found nine more. Three were regressions of one fence change, and six were cases that a fix had missed. Fixing the tester's exact case was the usual mistake:
the same disk but not the server's others, the same drill but not another, a lost block but not a damaged range.
Two attackers of the corrections found seven more: four losses that the earlier code had too, and three regressions that fence needlessly. Two of those losses are fixed.
Each of the three rounds of fixes to the fences thus made new needless fences, and left a neighbouring loss. The fences infer a client's cache from addresses and closed connections, case by case, and no model checks those rules together.
The fixes of replaced nodes' ranges, of a flipped identity and of `drill stop --all` were only read.

A model that had not written them found the changes to `RecoveryIT`, `RepairTest` and the writers' and commands' tests as strict as before.
On 4fe45618, 54 of the 308 reproduction scripts ran: all of `writers/`, `damage/` and `recovery/`, and 14 of `loss/`. Three were adapted copies. All held except `region_recover_skips_added_node`.
An in-place edit of the planted bugs turned their nine symbolic links into files, which a tester noticed.

On 4fe45618, a tester who wrote no fix recorded 30.3 minutes under 222 node faults and 130 cuts, with 95,619 writes. It found no lost write or wrong read, and its checker detected 40 planted violations.
One of its four histories had 299 violations of availability, all in one documented stall: two disks were rolled back to before a group existed, and it waited 5 minutes for `group recover`.
On 18291be7, which has the last fix, another tester recorded 30.1 minutes under 132 node faults and 132 cuts, with 63,107 writes, and found no violation. Neither run had full volumes or a witness.
The rolling upgrade, the brief's two loads and the cost benchmarks were not repeated after c0e3bd11.

The whole test suite passed on af2e928b at load averages of up to 240, where the process tests took as long as in the run that `RecoveryIT` had failed. One passing run therefore says little about a race of a few hundred milliseconds.

## Leads

[`leads-0.5.0/`](leads-0.5.0/) has the result of each earlier lead. Nobody has run these, unless a table there says so:

- Cancelling an undeclared handover may fence nothing if one disk shares the source's higher number. A failover may drop the stale entry of a recovery with data loss. Removing the last managed server may run no hook.
- An old group whose dependency was deleted may start a minute late.
- `backup changes` compares with a half-copied fork, and listed 44 MiB after a write of 4 KiB (seen once). A takeover from a reseed's backup removed an incomplete disk without saying so (seen once).
- `status` warns of no unavailable drill, and waits about 2 s for one (seen once). A missing `identity.json` is refused although its copy is intact.
- Two manual points had no second copy for 2 minutes on nearly full volumes, while their condition was `ok` (seen once).
- A replica that refuses an image is told to overwrite the block, which cannot help while a point retains it.
- A discard for space may delete an out-of-sync replica's only intact block. A member with a hung disk may count in `3/3`.
- A drain or a move between racks may fill its target, and move the replica again (seen once).
- With `unreadNodes` set and a lasting lost block, the primary may read the whole group again and again. A named replica that is the only survivor may send no image to an outdated holder.
- The bound on the witness's silence also applies to `hold` groups, which may then need an operator needlessly.
- A round trip of 1.4 s limits the link to about 0.2 MB/s (seen once, before and after the window's fix). A duplicated browser tab may use a refresh token twice.
- Managed servers paused for up to 24.5 s in a rolling upgrade (seen once).
- Not tried at all: bad sectors on two full replicas, `node remove` under faults, and damage during an upgrade.
