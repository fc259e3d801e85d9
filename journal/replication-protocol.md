# The protocol inside a region

## Problem

A group must survive failovers and restarts, and a restarted node cannot know that its disk is current. There are 4,000
groups, so nothing may cost a timer, heartbeat or sync per group. The options below were weighed by argument and in the
model, not benchmarked against each other.

## Decisions

**Compare-and-set first, fence second.** The first plan fenced the old term on every proposed member before the
update. A commit needs every member, so the new primary alone is a fence. Failover and planned handover then become one
path: a node that sees itself named in a new term leads it.

**Only the term is stored on replicas, not the set.** A boot's promises end with the boot, and nothing would read the set.

**Only the winner of a log comparison is trusted.** The first design also named every reporter whose log equalled the
winner's, to save one update per group on a cold start. A report can be stale, though: a primary that was only suspected can
still replace the reporter's copy with an older image before it dies. The others now get boot ID 0 and rejoin.

**Revocation per group, leases per node pair.** Withholding all grants until a lease expires would delay a handover by
2 s. Instead the grantor withholds only until the holder confirms that one group's revocation. When a lease has lapsed, a
read confirms the term with one round trip, so overload slows reads but cannot starve them.

**"Known to be gone" is not used to skip the lease wait.** The lease is as long as the failure timeout, so it would gain
little. Boot IDs are unordered, and a delayed message from an old boot looks like a restart. The failure detector therefore
orders boots by heartbeat sequence, and a mistake there costs only time.

**Log retention follows from the placement alone.** Every member retains its log while a listed replica is out of sync. No
message carries a retention index, and a follower that takes over can still serve the absent node.

**Not built:** the dirty-range index for absent replicas. An absence of more than 4 GiB of a group's log costs a full image.

## What went wrong

- **A damaged copy won comparisons.** 12 of 3,000 seeds ended in a stall. In those examined, the winner was damaged and the
  intact members could not catch up from it. A damaged copy is now passed over when two complete ones remain, and a winner that
  finds the damage later abdicates. With only one other member an operator must decide, and the simulation plays that part.
- **Slow rebuilds never converged.** The store's 4 GiB retention limit also applied to the log after an open image, so a
  long copy of a busy group would restart forever. Found by arithmetic, then reproduced with a 256 KiB limit. An export is now
  exempt, and stays open until the follower has been sent the whole log.
- **The simulation broke its own fault budget.** Seed 9654 of 20,000 wiped one of two disks while the other still had an
  unrepaired block, because a repair phase ended when the set was full. The phase now also requires every replica to be
  readable; no limit, workload or seed changed. The seed still shows a real gap: a sole copy with one bad block cannot be
  exported, so its group stalls even after an accepted loss of data. Images would have to carry blocks marked as lost.
- **The first simulation was weak.** It missed 6 of 18 planted bugs in 400 seeds each, among them acknowledging before the
  sync and skipping the lease wait. Failovers only followed 2 s of silence, by when every lease had expired. It now forces
  failovers, hides new terms from the old primary, and checks the in-sync invariant directly.
- **The model's first counterexample was its own bug**: it merged the leases of two ended boots of one node.

## Planted bugs

| Bug | Failing seeds of 400, first version | After the change |
|---|---|---|
| Apply and acknowledge before the sync | 350 | |
| Acknowledge unsynced entries | 0 | 137 |
| Accept an older term | 4 | |
| Read without a lease | 35 | |
| Skip the lease wait | 0 | 29 |
| Assume no grant before a restart | 0 | 9 |
| Grant during a revocation | 0 | 0; `FailoverTest` fails |
| Confirm a term without replies | 25 | |
| Admit a joiner early | 1 | 37 |
| Stop waiting for a member when its removal is proposed | 10 | |
| Shrink to one member | 31 | |
| Compare only two logs | 0 | not rerun; `RestartTest` fails |
| Compare indexes only | 5 | |
| Trust every reporter | 1 | 161 |
| Skip the previous entry's term check | 105 | |
| Apply past the commit index | 27 | |
| Never probe | 61 | |
| Send an image to a required member | 0 | 0; no test is known to catch it |

Blank cells were not rerun. The final code passed seeds 0 to 19,999, with 20.5 million committed writes.

## Failover time

With 4,000 groups on a loaded machine, five of six kills and freezes stalled writes for 2.6 to 2.8 s, of which 2 to 2.25 s is
the timeout. One kill took 4.7 s, against a target of 3 s. The cause was not established; a failover needs ZooKeeper, and the
killed node may have been its leader.
