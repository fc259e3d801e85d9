# The reproduction scripts and planted bugs on 0.4.0

A model that wrote none of the release's code ran these on 32 cores, at load averages of 50 to 190. The scripts are the black-box reproductions of
the bugs of 0.2.0 and 0.3.0, which are not part of the repository. Those for losses and wrong answers ran with `-XX:TieredStopAtLevel=1`, to save CPU time.

| 125 scripts, on fd538111 | Count | Notes |
|---|---|---|
| Hold unchanged | 115 | |
| Hold in an [adapted copy](changed-tests-0.4.0.md#adapted-reproduction-scripts-and-planted-bugs) | 7 | Each copy fails on 0.2.0, for the original reason. Two ran on 2a47d6b2 |
| `planned_stop_needs_every_machine` fails | 1 | By design: after a restart of all members, a group waits for each of them, or for `group recover` |
| `second_failure_stalls_writes` fails | 1 | A write waited 50 s for a rebuild of 256 MiB. [That was left unbuilt](background-work-at-94-tb.md), but was missing from the known issues |
| `two_rolled_back_disks` did not finish | 1 | **Not explained**; see below |

The flapping link (600 groups, five takeovers with kills) and the crashed resync (3,001 groups, two kills of the controller) had no violation on 2a47d6b2, in one run each.

**The unexplained stall.** All five nodes of a region are killed, and two of a group's replicas return from older copies of their disks. The group rightly waits for the third.
In the first run, that node became ready, but no read through it succeeded for 90 s. The script kept no logs. 33 further runs with logs held, 12 of them with a shorter wait for the third node.
One guess was that a long pause for the copy evicts the member, whose old disk then does not count. Pauses of 3 and 8 s did not reproduce the stall.

| 169 planted bugs with a unit or simulator test, on fd538111 | Count | Repair |
|---|---|---|
| Caught | 164 | |
| `changes-added-below-undo-runs`, `shared-base-folded`: missed by `IncrementalCopyTest` | 2 | The new `ExtendedReplicaTest` |
| `skipped-bulk-fsync`, `restore-backup-compared-with-standby`: missed by `SimulationTest` | 2 | They name existing directed tests, which catch them |
| `chunk-staged-across-gap`: it failed only the simulator's check of its own coverage | 1 | It names `DeltaTransferTest`, which finds the wrong content |

So the whole-system simulator's default seeds detect neither a missing sync of a bulk file nor a chunk that is staged across a gap. Only the tests of those components do.
These runs compiled only the patched files, and stopped at the first failing seed. The 70 that a seeded simulation catches were caught again on 462032b4.

`run-planted-bugs.sh` resolved symbolic links, and so found no arguments for the nine checker patches that are links. It reported them as missed without running them.

Of the 50 planted bugs for the history checker, 5 ran to the end on 2a47d6b2, and were caught. Two more, `restore-ignores-attached-clients` and `takeover-joins-peer-failover`,
were confined to four busy cores and ended without a verdict. **The other 43 were not run with the checker,** and the fixed runner was not run on a linked patch.
Eleven scripts for bulk flow control, dry runs and the balancer held again on 6dd64151. No script ran on a later commit.
