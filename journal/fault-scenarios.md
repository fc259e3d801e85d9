# Fault scenarios: the flapping link, the crashed resync and the field reports

All figures are single runs on 3+3 local nodes, on a 32-core virtual machine that other work kept at a load average of
20 to 140. The times say little about the product.

## Reaching a step

A resync's steps last microseconds to milliseconds, so a kill after a delay would miss most of them, and the test would
not know. The options:

| Option | Verdict |
|---|---|
| Hooks in the service | Not tried: test code in the product |
| Holding a step from outside (cut link, slow server, slow link) | Reaches the check, the stop and the transfer, but not the two sides of one record. Used for the stop |
| A JDI breakpoint on loopback | Chosen. It suspends one thread at a named method, on a condition such as "while applying this group's committed entry" |

The cost is that `ResyncStep` names private methods and fields. A rename fails the test with that name.

The queue needed a second breakpoint. A job stands down 3,400 empty groups in 1.3 s, so the queue would be empty before
the first group had stopped its servers. The controller's next write to the job is therefore held until the kill. The job
has 5,000 groups, because up to three windows of 512 can leave the queue first; 4,488 to 5,000 were queued at the kills.

## The oracle

`lab.bench` has a workload and a verifier, but for exactly one split and no unknown outcomes. Here each write is appended,
alternating between two disks, and repeated until acknowledged. No write hides another, a crash-consistent copy is a
prefix of one list, and the fork is the common prefix of two lists. That gives a backup's exact content and
`diverged_bytes` after any number of takeovers.

## Flapping link

| Run | Cuts | Racing takeovers | Acknowledged writes | Last resync: link KiB / delta KiB | Result |
|---|---|---|---|---|---|
| Compressed, 124 s of rounds | 30 | 6,000 | 103,325 | 10,314 / 7,968 | Passed |
| Full, 600 s of rounds | 27 | 6,000 | 614,317 | 17,237 / 14,892 | Passed |

Each run had 10 kills and 1,800 stand-downs. The groups' mirrored base data was 153,600 KiB.

## Crashed resync

All 16 steps were reached and killed for each of the 4 victims, but not in one run, and not all with the final checks.

| Victim | Steps | Servers, flags, completion, retries, orders in the backup | One backup per request in all 5,000 groups | Byte-exact backups of the 26 modeled groups |
|---|---|---|---|---|
| Whole region | 16 | Passed | Passed | Passed |
| Controller, primary | 16 each | Passed | Passed | Not completed: the oracle was wrong (below) |
| Survivor's primary | 16 | Passed | Not run: the run was stopped for time | Passed |

A kill took 7 to 91 s from the start of the load to the end of the retries.

## The full runs, repeated with lag enforcement

On separate 8-core machines, at commit `e48290f`:

| Run | Result |
|---|---|
| Crashed resync, 16 steps for each of the 4 victims, as 8 runs of 8 kills with all final checks | All passed, in 205 to 320 s each |
| Flapping link, 600 s of rounds | Passed: 27 cuts, 6,000 takeovers, 598,774 acknowledged writes; the last resync sent 17,673 KiB for 15,416 KiB of deltas |
| Planted bugs | The simulator caught 14 of 14, and the history checker 13 of 13 |

Every test class also passed pinned to 2 cores, spread over 11 machines; the sum of their times is about 100 minutes. The first
attempt failed in six classes with "Address already in use": those hosts' ephemeral ports start at 16384, inside the range
that `custody local` assumed to be safe. It now reads the host's range.

## The bug found: a delta sent again

Field report 8 drops the acknowledgement of a 32 MiB reverse delta and restarts both regions. After the heal the survivor
sent 16,991,680 bytes, where the test allows 1 MiB. The new primary had the standby's report, which made the peer
reachable, but the record of it had not committed. A tick in between started the delta from the old base and filled the
shard's window. The standby refused the chunks, so no data was wrong, but the link could lose up to 16 MiB per shard. The
sender now waits for that commit. The test now stalls a follower, so that it no longer depends on the tick's timing.
Without the fix it fails with 16,980,512 bytes, and with it it passes.

## Mistakes in the tests

- The slow server was first a shell script. Its `sleep` child counted as a second server process, so it became one
  Python process.
- The oracle first left the order server's disk out of `diverged_bytes`, and backups were compared only at the end of a
  run. So two runs of 21 and 11 minutes failed on their last line. Each kill now checks its own backups.
- The stalled follower hung the test at first, because the client stayed with that node. A node with one stalled shard
  still answers `/v1/ready`, and reports that shard's groups as unavailable although other nodes can reach them.

## Seen, and not changed

- The window of 512 stand-downs is no cap when groups are slow, because a group leaves it after 2 s.
- Killing one node left up to 512 of 5,000 stand-downs undone, which then needed a retry of the request ID, as designed.

## Assertions that later changes made wrong

- The scenarios' data had one bit of each byte fixed, so the link's compression took it below two tests' lower bounds. Only zero
  bytes are now replaced. The flapping link's short writes leave blocks mostly zero, so its bounds start from the bytes written.
- One run of the flapping link found 12,288 diverged bytes in a backup whose content was right, where the model expected 8,192. The
  cause is a client that repeated an unanswered write after its first copy had reached the fork. The model now
  allows that one write in `diverged_bytes`, and prints when it occurs; `differing_bytes` stays exact. A repeat that was never sent
  also counts, which is slightly looser than needed. In 17 further runs it occurred twice, each time in a group with such a repeat
  and with `differing_bytes` as expected.

## The breakpoint moved the primary

`CrashedResyncIT` once waited four minutes for a breakpoint that was never reached. With two copies of the test on one 8-core
machine it happened in one of them. The nodes' logs showed why: the debugger suspends an event loop for every evaluation of the
condition, once for each of about 170 groups, and two loops of the primary missed 8 heartbeats. The group failed over, its
delta arrived at another node, and it was `protected`. The system was right, and the test's assumption of a fixed primary was wrong.

A step of the primary now has a breakpoint on every node of the region, and the first node to reach it is the one that is held
and killed. The breakpoint applies only to the group's own shard, which removes three quarters of the evaluations.
The assertions, limits and workload are unchanged.
