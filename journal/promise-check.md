# Checking the promises about late writes, releases and request IDs

## Problem

The [history checker](history-checker.md) passed release 0.1.0, although that let an abandoned connection overwrite newer data,
reported a release as done during a cut, and answered a takeover with a failover's result. Its clients closed every connection
that they left, and gave each request its own ID. A reviewer who had written none of the service listed the promises again, and
extended it.

## The promises

The requirements have four, which [Guarantees](../docs/concepts/guarantees.md) divides as follows.

| Requirement | Checked as | Left to other tests |
|---|---|---|
| Every acknowledged write survives a resync | `NO_LOST_WRITE`, `EXACT_BACKUP`, `BACKUP_LABEL` | Power loss |
| No shared epoch, and no guessed resync | `UNIQUE_EPOCH`, `GUARDED_STAND_DOWN` | |
| A resync is atomic, and a retry acts once | `REQUEST_ACTS_ONCE`, `SPLIT_FLAGGED` | That servers keep running |
| Bounded lag, and no silent overwrite | `BOUNDED_LAG`, `HONEST_LAG`, `HONEST_PROTECTION`, `NO_SILENT_OVERWRITE` | An RPO of 60 s; the checker's is 6 s |

The documents have since added these. The last column counts the violations in one run with the bug. The first seven bugs were
planted together, since each breaks another promise; the strict policy's was in the same build.

| Promise | Checked as | Planted bug | Violations |
|---|---|---|---|
| An abandoned connection's write replaces no newer one | `NO_LATE_WRITE` | `abandoned-connection-fences-newer-writer` | 186, of which 4 were held in a gateway |
| A release is done only if the peer has its writes | `LOSSLESS_FAILOVER` | `release-done-without-final-snapshot` | 4 |
| A reused ID never gets another request's result | `REQUEST_ACTS_ONCE` | `takeover-joins-peer-failover` | 13 |
| A deleted group can be recovered | `NO_LOST_WRITE`, `EXACT_BACKUP` | `deletion-without-backup` | 2 |
| No restore in place under an attached client | `GUARDED_RESTORE` | `restore-ignores-attached-clients` | 3 |
| `require_peer_copy` keeps the last copy | `KEPT_BACKUP` | `last-copy-deleted` | 1, so a run may miss it |
| A flagged region's lag is null, not 0 | `HONEST_LAG` | `flagged-region-reports-zero-lag` | 12 |
| The strict policy holds during a cut | `BOUNDED_LAG` | `strict-policy-ends-at-cut` | 16 |
| An old connection stays fenced when its node writes again | `NO_LATE_WRITE` | `regained-gateway-accepts-old-connection` | 12 at first. 19 with the [interrupted first writes](bugs/three-planted-bugs-were-missed.md) that now reach it |

| Not checked | Why |
|---|---|
| One instance per disk | The groups have no managed servers |
| A full replica | The nodes share one volume |
| Bulk backup jobs, and the CLI's check of an ID in the other region | Each operator sends requests for one group, through the API |
| That the peer has received a deletion that is done; the expiry of its backup | Only clones are deleted, and their requests are not recorded. A run is shorter than 24 hours |

## Design

| Option | Outcome |
|---|---|
| Let the existing writer keep its old connections | Not built. It moves only after a failure, a few times per fault, and a late write would show only as an inconsistent image |
| A second client with a disk of its own, and one value to compare | Chosen. It connects to every node first, so a pause usually finds a connection there. It needs no knowledge of the faults: a node that does not answer a read in 300 ms gets the write at once |
| Judge a release by the peer's next image | Kept, but the mirror often delivers the writes before the takeover. It found none of the four wrong answers |
| Also judge it by the cut: no write sent during a cut can have arrived before its end | Chosen. It found all four |
| Expect a conflict for every reused ID | Wrong, because each region has its own IDs. A request is now its ID, region and action, and each region's log must match its own requests, apart from the takeover of the peer's failover |

The extra requests take the operator's time. A default run had 63 stand-downs in 153 s before, and 30 in 104 s after, with different seeds.

## Runs on the unmodified product

Each ran once, on 32 shared cores, and none violated a promise. The first three used the checker as it was.

| Seed | Options | Seconds | Acknowledged writes | Abandoned writes: held, delayed | Answers with an ID conflict |
|---|---|---|---|---|---|
| 101 | | 153 | 66,529 | | |
| 102 | `--operations` | 142 | 59,521 | | |
| 103 | `--audit-rpo --faults kill,pause` | 70 | 6,238 | | |
| 1 | | 104 | 58,124 | 15, 794 | 30 |
| 201 | `--operations --groups 12 --faults pause,kill` | 64 | 36,842 | 9, 434 | 92 |
| 203 | `--audit-rpo --strict-rpo --faults kill,region_kill` | 110 | 7,092 | 0, 202 | 0 |
| 205 | `--operations --groups 16` | 147 | 133,497 | 58, 1,985 | 138 |
| 206 | `--operations --groups 12 --faults isolate,isolate,pause --tls` | 70 | 31,561 | 39, 319 | 76 |
| 207 | `--audit-rpo --faults kill,pause` | 67 | 6,404 | 0, 182 | 0 |
| 208 | `--strict-rpo --nodes 4 --groups 16` | 116 | 103,585 | 27, 2,215 | 72 |

## The repeated check on a822d2ba

After the last changes to the service for 0.2.0, a reviewer who had written neither it nor the checker repeated the check with new
seeds. Each ran once, on 32 shared cores whose load average reached 195. None violated a promise, and seeds 9312 and 9315 skipped
none of the 23. The checker and [Guarantees](../docs/concepts/guarantees.md) list the same 23, and the gaps above remain.

| Seed | Options | Seconds | Acknowledged writes | Abandoned writes: held, delayed | Answers with an ID conflict |
|---|---|---|---|---|---|
| 9311 | | 196 | 55,499 | 29, 1,074 | 48 |
| 9312 | `--operations --groups 16` | 286 | 95,859 | 62, 2,778 | 354 |
| 9313 | `--audit-rpo --faults kill,pause` | 97 | 4,009 | 2, 191 | 0 |
| 9314 | `--audit-rpo --strict-rpo --faults kill,region_kill` | 135 | 3,254 | 0, 172 | 0 |
| 9315 | `--operations --groups 12 --faults isolate,isolate,pause --tls` | 101 | 24,613 | 38, 342 | 66 |

The checker's groups diverge by at most 6.3 MB. That exceeds the 4 MiB from which a delta bypasses the log, but is far below the
staging budget of 48 MiB, and the history does not say which deltas took the bulk path. Two storms therefore tested that path:

```sh
./custody bench storm --groups 4 --skew 1 --mirrored-bytes 50MB --survivor-bytes 1GB --loser-bytes 50MB \
    --link-rate 1gbit --tls --kill-after 3s --timeout 3m --kill-side SIDE --seed SEED
```

| Seed | Side | Unprotected groups whose primary was killed | Last group protected, s | Link MB | Verified disks |
|---|---|---|---|---|---|
| 9316 | `loser` | 2 | 10.7 | 1,027 | All 24 |
| 9317 | `survivor` | 2 | 10.1 | 1,005 | All 24 |

In seed 9316, both remaining standby nodes fell back to direct delivery 2 s after the kill, each because the other had rejected a
session. No run paused, isolated, wiped or rolled back a node during a delta of that size.

## Peer branches, second copies and the bulk path

A reviewer who had written neither the service nor the checker listed the new promises. The checker names 26, as
[Guarantees](../docs/concepts/guarantees.md) does. A history does not say which code ran, so three runs (marked *) also counted method calls with
the JDK's `jdk.MethodTiming` event. The counts are lower bounds, because a killed node reports none.

| Promise | Checked as | Reached | Not checked here |
|---|---|---|---|
| A branch changes no disk, is crash-consistent, has an honest age, and is adopted only from live history | `NO_SILENT_OVERWRITE`, `CRASH_CONSISTENCY`, `HONEST_BRANCH_AGE`, `EXACT_ADOPTION` | 35 to 54 kept branches with `--branches`, and none without | A discard for space, a replaced region, `split_mirroring: false`, and that branches slow no writer |
| A stand-down's backup gets an identical second copy | `SECOND_COPY`, `KEPT_BACKUP` | Every run | That a copy is complete when first listed, since most are read at the end. That it inherits a hold |
| Folding changes no backup | `KEPT_BACKUP`, `EXACT_BACKUP` | 42 to 168 copy-outs, 6 to 80 folds | The space limit, `stored_bytes`, and rewrites of several slices |
| A delta against the base is exact | The data promises | At most 290 chunks with `--branches`, and 24 with large disks | A damaged or different base |
| A delta may enter at all three replicas | The data promises | Barely: seed 14208 had 62 shared payloads and 5,397 decompressions, because the checker's data compresses | The removal of a slow replica, which no log shows |
| Pooled buffers change no data | The data promises | 751 to 3,740 buffers | Leaks, and the pool's limit |
| Shared heartbeats still detect failures | `FRESH_READ`, `TRANSPARENT_FAILOVER`, `RECOVERY` | 1,635 to 3,840 messages | One stalled shard, an idle cluster, and the time to detect |

Each seed ran once, on 32 shared cores at load averages up to 155. No run violated a promise, and no node's log has a halt. Commit
25e18b3c differs from d4649afa only in how ZooKeeper's directory is synced; `--operations --groups 16` was not repeated on it.

| Commit | Seed | Options | Seconds | Acknowledged writes | Backups read |
|---|---|---|---|---|---|
| eb605563 | 14101 | | 157 | 52,586 | 65 |
| eb605563 | 14102* | `--branches` | 207 | 73,301 | 166 |
| eb605563 | 14103* | `--disk-size 32MiB --groups 2 --faults kill,pause` | 96 | 5,901 | 8 |
| d4649afa | 14201 | `--operations --groups 16` | 265 | 221,229 | 117 |
| d4649afa | 14202 | `--branches` | 140 | 70,439 | 111 |
| d4649afa | 14203 | | 121 | 49,128 | 45 |
| d4649afa | 14204 | `--disk-size 32MiB --groups 2 --faults kill,pause` | 66 | 7,581 | 6 |
| d4649afa | 14205 | `--audit-rpo --strict-rpo --faults kill,region_kill` | 107 | 6,769 | 16 |
| d4649afa | 14206 | `--operations --groups 12 --faults isolate,isolate,pause --tls` | 102 | 52,122 | 44 |
| d4649afa | 14207 | `--audit-rpo --faults kill,pause` | 67 | 6,522 | 16 |
| d4649afa | 14208* | `--disk-size 32MiB --groups 2 --faults wipe,rollback` | 111 | 7,812 | 11 |
| 25e18b3c | 14301 | `--branches` | 124 | 85,119 | 120 |
| 25e18b3c | 14302 | `--operations --groups 12 --faults isolate,isolate,pause --tls` | 99 | 50,272 | 33 |
| 25e18b3c | 14303 | | 143 | 67,588 | 55 |
| 25e18b3c | 14304 | `--audit-rpo --faults kill,pause` | 68 | 7,037 | 16 |
| 25e18b3c | 14305 | `--audit-rpo --strict-rpo --faults kill,region_kill` | 115 | 6,921 | 16 |
| 25e18b3c | 14306 | `--disk-size 32MiB --groups 2 --faults kill,pause` | 56 | 4,650 | 5 |

### Checks outside the checker

The 14 reproductions of 0.1.0's faults of data, answers and halts all passed on d4649afa. Seven ran on eb605563 too, and passed.

| Check | Result |
|---|---|
| Five splits with 160 MiB of random data. A receiving primary or follower is paused, wiped or killed 41 to 95 MiB into the branch or resync | The standby and both copies of each backup were exact, at the end also from a second replica. One run on each of eb605563 and d4649afa |
| `resync` of 30 groups, and at once `backup delete` | On eb605563 it exited with 0, and 16 groups got a new `peer_branch` backup. On d4649afa it waits for the copies, and left none |
| The same with `backup hold` | Every copy was held, on both commits |
| The survivor is lost during a resync | The reproduction passed without reaching that state, because the branch had already delivered the data. With 200 MiB and a link slowed before the heal, the takeover served the fork and named the backup, whose restore was done |
| Space after `group delete --purge`, with a backup in both regions | 0 MiB on all six nodes after 31 s |

### Findings that remain

- `backup export` writes zeroes for a block that the original has lost, and exits with 1, although the second copy has that block. Its
  warning does not mention the copy; `backup verify` shows it.
- `largest_unprotected_delta_bytes` was taken for a delta's size. It is the status's `remaining_bytes`, an upper bound, which reached
  41 MB for a group of 6.3 MB and 304 MB for one of 101 MB.

The missing run, `--operations --groups 16 --seed 80731`, was then made on the service code of 25e18b3c by one of its authors. It
passed, with 108,770 acknowledged writes.

## The check of 0.4.0

A model-run tester who had written none of the service or the checker listed the promises again. The checker names the 34 of
[Guarantees](../docs/concepts/guarantees.md). Two programs outside the repository check the rest on real processes:

- The **model fuzzer** keeps an exact model of every sector and backup through random custody operations. It now also repeats splits of 56 to 64 MiB whose blocks are
  similar, repeated or random, sends dry runs that must change nothing, and runs under the 19 kinds of fault below.
- The **server checker** is new. Managed servers in chains of three groups append records, and log each start, answer, freeze and stop. An operator fails
  them over, splits, resyncs and restores them. Drills read the standby of two further groups every 2 s, also while the link carries 600 kbit/s.
  A corrupted copy of a passing record failed 14 of its 18 checks; the other four were not targeted.

| Promise | History checker | Other check from outside |
|---|---|---|
| No acknowledged write is lost; backups are exact and labelled; epochs are unique; a resync never guesses, and acts once | Default run | Both programs |
| Restores, drills, failovers, removals and second copies | `--operations` | Model fuzzer |
| The RPO holds except during a suspension, which the status names | `--audit-rpo`, `--strict-rpo`. It excuses by the injected fault, not by the status | Server checker: it excuses only by the status, and a suspension needs a cut |
| Stale writers and handovers | Default run, `--operations` | |
| Repair, and returning nodes | `wipe`, `rollback`, `interrupted_repair`, `late_return` | Model fuzzer, with damaged blocks and full volumes, and `group verify` |
| Recovery points and holds | `--recovery-points` | Server checker, for content and copies |
| The witness and `hold` | `--witness` | An earlier witness fuzzer, with one-way cuts |
| Encodings, references and followers that decode | `--disk-size` | Model fuzzer, with slow and damaged followers |
| Start and stop order, readiness and hooks; one instance for each disk; servers stop only on a command | No | Server checker |
| A quiesced point holds frozen servers, and every freeze ends | No | Server checker |
| A dry run changes nothing | No | Model fuzzer |

The faults are kills, pauses, pauses for nine tenths of the time, kills of a region; empty, old, damaged, full and slow disks, and interrupted repairs; a node's
inbound or outbound cut, packet loss, connection resets and a slow network; and a link that is cut, flaps, is slow or accepts connections in one direction.

### Finds

No run lost a write or returned wrong data. The server checker found three faults, none of which the history checker could see, because it has no managed servers:

| Find | Trigger |
|---|---|
| [Two servers of a group were never quiesced](bugs/servers-of-one-host-were-not-quiesced.md) | Default hosts |
| A server stayed frozen (the same entry) | Its host is killed and wiped during a freeze |
| [A running server was never ready again](bugs/adopted-server-never-ready-after-wipe.md) | Its host returns with an empty disk |

One documented cost remains. A failover moves a dependant first, so if its dependency is then refused, its servers wait 5 minutes although the job knows
of the refusal. One had waited 6 min 50 s when the run ended, probably because a new primary restarted that time. Repeating the command for the dependency ends the wait.

### Runs before the last fixes

Each ran once, on 32 shared cores at load averages up to 183. The two programs' nodes had only the quick JIT compiler. Faults include link cuts.

| Commit | Checker | Seconds | Acknowledged writes | Faults | Violations |
|---|---|---|---|---|---|
| fd538111c | `--operations --recovery-points --groups 6 --faults rollback,interrupted_repair,pair_cut` | 277 | 66,034 | 21 | 0 |
| fd538111c | `--witness --groups 4 --faults pause,wipe` | 219 | 53,061 | 10 | 0 |
| fd538111c | `--audit-rpo --groups 4 --faults wrong_mtu,unlink,slow_disk,isolate` | 282 | 8,193 | 8 | 0 |
| fd538111c | Server checker | 569 | 34,854 | 16 | The finds above. It also timed out on that wait, and so misjudged six servers' stops |
| fd538111c | Model fuzzer, 79 resyncs | 442 | 2,119 (1.6 GiB) | 35 | 0 |
| Shortly before 60280a852 | Model fuzzer, 47 resyncs | 429 | 1,597 (1.6 GiB) | 29 | 0 |
| 60280a852 | `--operations --groups 5 --faults kill,region_kill,unlink` | 216 | 43,321 | 7 | 0 |
| 60280a852 | Server checker | 457 | 41,325 | 25 | 0 |
| 60280a852 | Model fuzzer, 57 resyncs | 466 | 1,805 (1.9 GiB) | 32 | 0 |

Three further runs recorded nothing usable: a mistake in a fault's script, an outdated build, and groups that were applied before the nodes had published their driver.

### The repeated check on 5ef19612a

**It recorded about 18 minutes, not the intended 30.** It started late. The first four runs were stopped early for the release's last test run, and the last four are complete. No completed check failed.
The new credit and chunk sizes of the bulk path (603fb7cd3) therefore had only these runs here.

| Checker | Seconds | Acknowledged writes | Faults | Violations |
|---|---|---|---|---|
| `--groups 5`, with the default faults | 126 | 42,404 | 15 | 0 in the history up to then, which has no backup |
| Model fuzzer, with 75 dry runs and 121 reads of backups | 193 | 888 | 18 | 0, without its final comparison |
| Server checker | 192 | 22,207 | 15 | 0 for order, hooks, thaws and lag. It read no backups, points or final disks, so it did not check for lost writes |
| Witness fuzzer: a one-way cut, and an emptied witness | 189 | 5,533 | 2 | 0 |
| `--groups 3 --faults kill` | 39 | 4,488 | 1 | 0 |
| `--audit-rpo --strict-rpo --groups 4 --faults kill` | 73 | 1,481 | 2 | 0 |
| Model fuzzer, 13 resyncs | 138 | 620 | 12 | 0 |
| Server checker | 142 | 15,975 | 9 | 0 |

**Not explained:** the first run then recorded almost nothing for 130 s until it was stopped, probably while it waited for second copies, for which it allows 180 s.
Its six nodes shared a volume of 2.8 GB, and a copy waits for spare space. Its logs were not kept, so a stall is not ruled out.

### Not checked here

| Promise | Why |
|---|---|
| Nothing is lost in a power failure | The volumes were in memory. The simulator covers it |
| Clock rates and steps; thinning under a shortage; expiry after 24 hours | Only the simulator has them |
| Every replica of a backup is identical | `group verify` compares only the standby's snapshot, and a backup is read from the primary of the moment |
| Drains, the balancer, `late_return`, `failing_disk`, `group recover` and `region recover` | The regions had three nodes, and lost none for good |
| Live migration of a managed machine; tokens and certificates; the console | They have their own tests |
| The brief's sizes, and an RPO of 60 s | Groups had at most 64 MiB, and RPOs of 6 to 8 s |
