# Runs on real machines

## Problem

Every earlier figure came from three or four nodes a region on one machine. That cannot show what depends on the number of
nodes, on nodes of unequal speed, or on a file system that a node has to itself. journal/performance-0.1.0.md has the hardware and the
final figures.

## Following the deployment page

The page was followed on empty machines, with a copy in place of `scp` and the `setpriv` line in place of systemd. The rolling
restart ran on four idle nodes, in 6 to 9 s each. `promtool` accepted the Prometheus files; no Prometheus server was started.
Two things differed from the text:

- `deployment generate` resolves each `host` on the operator's machine, which the page now says.
- The kernel had no `net.core.default_qdisc`. The script's warning covers that.

## Rehearsal on 4 + 4 machines

**Three of four nodes halted with ENOSPC from `fdatasync`, with 22 GB free.** The first guess, when the same had happened on
the development machine, was that another process had briefly filled the disk. On a node of the other region, ext4's
`mb_groups` showed 153 GB of free blocks, and 236 GB after the process was killed. ext4 preallocates up to 8 MiB around each
write into a hole, and keeps that while the file is open; the descriptor cache kept 2,000 base files open. We infer that
writeback ran out of blocks, which ext4 retries only if it has a journal. A rewrite now closes its files after each sync. No
node halted in the later runs. That rehearsal's storm was not verified, because its region had lost its quorum.

**One node held a replica of every group.** Its volume was small and empty. The others reserved most of their blocks for root, so
they counted as 91% full, and the controller relieved them. Capacity is now the used plus the usable space.

**`check record` printed `ok` for two promises that it does not test.** It now prints `skipped`.

## The link ran at 5% of its rate

In the first full-size run the resync moved about 60 MB/s, while every node was half idle. One or two standbys received at a time.

The region's window is what arrived in the last 400 ms, plus 2 MiB. A transfer could queue 32 MiB, and the strict order gave the
first one all the credit. Its own two nodes delivered a few tens of MB/s, so it queued the whole window there, and the window
never grew enough for further transfers. On one machine a single transfer is about as fast as the link, which had hidden this.

| Option | Verdict |
|---|---|
| A minimum window from `link_rate` | Not built: with the default 10 Gb/s on a real 400 Mb/s it queues 2.5 s |
| 2 MiB + 200 ms of its own receipts for each transfer, at every size | Not built: by calculation, six transfers would then share a 400 Mb/s link, which raises the mean |
| The same, but starting from 128 MiB divided by the node count, and a minimum window of 512 KiB a node | Chosen. Up to four nodes neither binds. At 64, the link was full 5 s after the command and stayed so for about 55 s |

The two parts of the chosen change were not measured separately. The first run also had 4,000 written groups, which the
second had not. In it, 9 of the 600 resyncs were refused with `peer_unreachable`, 7 s after the heal, while one machine lost over
half of its CPU time to its host. The benchmark now repeats such a request, as an operator would.

## What remains

- **The tail of a storm.** The scheduler started a large delta early on the assumption that one transfer reaches 150 MB/s. Here one
  reached about 30 MB/s, and under 10 MB/s from the slowest machines. [It now assumes less](bulk-path.md#the-tail-on-64-nodes) in a
  large region. That does not help a node whose share of the data takes longer than the link's limit.
- **A job's estimate** was missing in 13 of 40 and 10 of 37 samples, and during the tail it said 1 to 2 s for half a minute.
  [The forecast](job-estimate.md) that replaced it has not run on these machines.
- **Heartbeats.** Each of four shards has its own with each of 127 nodes. An idle node sent about 8,000 packets a second, and took
  a quarter of a core, and the tunnels about one more. One failure detector per node would cut most of that.
- **Creating 4,000 groups** took 34 and 40 s, against 5 s for 2,000 on four nodes. It was not profiled.
- **Write throughput at 64 nodes** equals the link's rate for random writes. We infer that lag enforcement sets it; a run with
  mirroring paused would tell, and would show what the heartbeats cost.
- **One write took 16.6 s** after the faults. Its group had a replica on the destroyed node, and the stall ended about when the
  restarted node's replicas were back in sync, so it probably had one on both. That was not confirmed.
- One node logged an internal error for `GET /v1/ready` while it started. The stack trace was lost, and it did not recur.

## A false alarm

69 groups that never split lost `protected`, many at an age of 60 to 63 s, which looked like a 60 s timeout after the faults. Their
write times showed otherwise: about 50 had begun to write a minute before the heal, and passed the RPO while the link
recovered. The others had low ages, and presumably had a primary on a failed node.

## A mistake in the measurement

In the first write test at 64 nodes, half of the clients started one round later than the others, so random and sequential
rounds overlapped. The rounds were repeated from a common start time.

## The bulk path of 0.2.0, on 3 + 3 and 32 + 32 machines

docs/reference/performance.md has the commands. The plan was three alternating runs of each build. A storm took 6 to 8 minutes with its
load and verification, so each build got one without faults. The same machines' probe rate varied by a factor of 2 within the hour.

### The limit is a node's network

We expected the disk or the event loop to limit one transfer. `dd` with `O_DIRECT` wrote 0.9 to 3.1 GB/s of zeroes, and during a
transfer the disks were 7 to 12% busy and the receiving primary's loop 29%. That primary's output stayed at 115 to 125 MB/s for both
followers together. The probe, on the same four machines, in MB/s:

| Probe | `fan_out` | `chain` | `scatter` |
|---|---|---|---|
| 2 GB, 6 connections | 70 | 98 | 160 |
| 24 connections | 52 | 47 | 110 |
| 96 connections | 80 | 48 | 55 |
| 24 connections, no disks | 47 | 72 | 157 |

The probe's `scatter` enters at all three replicas. Custody scatters from the primary, so one pair of machines still carries every
byte across the link, as in `chain`. Entering at all three is the next gain, of about 2 times.

### One group of 2 GB

The runs are in order, all on the same machines. Only the first had mirrored data, 100 MB.

| Build | Seconds | The next probe: `chain`, `scatter`, MB/s |
|---|---|---|
| Before the changes to the bulk path | 40.6 | |
| The primary scatters the payloads | 26.0 | |
| A fixed chain instead | 29.7 | |
| Scattering, I/O threads, and windows from measured delay (not verified) | 38.3 | 37, 62 |
| 0.1.0 | 55.4 | 76, 121 |
| 0.2.0 with power losses, see below | 58.9 | 58, 124 |
| 0.2.0 | 46.7 | |
| The fixed chain again | 33.9 | |
| 0.2.0 again | 30.2 | |

After the run of 46.7 s we suspected that the new window was too small for a lone transfer. The last run does not support that.
The fourth to seventh runs were simultaneous with a storm on other machines, and the rest were not. Within each set, without faults, the
new path is 1.2 to 1.6 times as fast as the old, which is no more than two runs of 0.2.0 differ by. With the chain, the sender
retransmitted 9% of its bytes.

### 600 groups, 30 GB

| Build | Stand-down | Median | Mean | p99 | Last, s | Worst error of the estimate |
|---|---|---|---|---|---|---|
| An intermediate one (not verified) | | 3.5 | | | 161 | |
| 0.1.0 | 0.96 | 6.5 | 8.9 | 39.2 | 81.7 | 111% |
| 0.2.0 | 1.44 | 2.9 | 5.2 | 26.4 | 65.1 | 166% |
| 0.2.0, the busiest replica destroyed at 14 s | 0.82 | 2.9 | 5.0 | 25.9 | 69.9 | 89% |

- In the first run the largest group moved at 21 MB/s, which looked like a collapsed window. The probe got 20 MB/s between the same
  two machines. Both were replaced before the other runs.
- The losing region's placement was the same for the last groups of every run, but the sources differed. In the run of 0.1.0 one node sent both of the
  last two groups, 5.6 GB in all against 4.0, so the gain for the last group is not established.
- The busiest replica stores 8.1 GB, where the mean is 2.8. Even at 200 MB/s it needs 1.7 times the link's 24 s. Reaching the link's
  limit on such machines requires striping a group over more nodes.
- Without any fault, the third run fell back to direct delivery at least four times, after a follower rejected a session.
- A load host was lost in the last run. Another verified its groups, from copies of its own `load` and `serve` results, which record no writes.
- The benchmark of 0.2.0 cannot verify nodes of 0.1.0, which refuse its query for backups. The `verify` phase of 0.1.0 did that.

### Power loss

During one group's resync, the standby's primary lost power and its unsynced writes after 9 s, the whole region after 24 s, and
the whole region again just after `protected`. It then took over during a cut, and all disks and the backup matched the model.

## Peer branches, on 3 + 3 and 32 + 32 machines

The machines had 4 vCPUs each, with TLS, 80 ms and 10 Gb/s between the regions. Traffic went through tunnels on their own cores, and in
every storm the worst of them lost 0.6 to 1.8 cores to its host. All figures are measured, except the link limits and node bounds.

### Power loss under the history checker

Each recording on 3 + 3 machines had five link cuts and nine power losses: one of each node, one of each region, and one of both regions.
Eleven of the 18 followed a heal by 2 to 6 s. [power-loss.md](power-loss.md) says what such a fault drops, and what it cannot show.

| `custody check record` | Build | Writes | Reads | Stand-downs | Backups | Largest delta | Violations, halts |
|---|---|---|---|---|---|---|---|
| `--branches --duration 250s --seed 21` | bc8f6c4b | 120,043 | 74,585 | 173 | 262 | 5 MB | 0, 0 |
| `--disk-size 32MiB --groups 2 --duration 225s --seed 22` | 1f4e0975 | 9,719 | 10,275 | 26 | 26 | At most 226 MB (the status reports an upper bound) | 0, 0 |

The second recording printed nothing for its last 3 minutes, which looked like a hang. It was reading the backups in both regions.
The power losses were scheduled by time, and we did not confirm that one hit a chunk between its entry node and the log.

### 600 groups, 30 GB, by decision delay

```sh
custody bench storm --config client.yaml --groups 600 --mirrored-bytes 0B --survivor-bytes 30GB --loser-bytes 2GB \
    --link-rate 10gbit --rtt 80ms --partition-count 16 OPTIONS ...
custody bench probe --topologies scatter --dir /var/tmp --replicas ...
```

| Run | Build | `OPTIONS` |
|---|---|---|
| 1 | 6678a07e | `--decision-delay 0s` |
| 2 | 6678a07e | `--decision-delay 0s --no-split-mirroring` |
| 3 | 6678a07e | `--decision-delay 50s --survivor both --write-rate 10MB --loser-write-interval 250ms --await-copies` |
| 4 | d4649afa | `--decision-delay 18s` |
| 5 | d4649afa | As run 1, with a follower of the largest group capped at 270 Mb/s. [It failed](#a-slow-replica-interrupted-the-resync). |
| 6 | d4649afa | As run 1 |

All but run 5 were verified, and no node halted. Times are in seconds. The probe ran after each storm, into three replicas that included the busiest.

| Run | Measured delay | Stand-down | Median, mean, last from the command | From the heal | Link limit | Node bound |
|---|---|---|---|---|---|---|
| 1 | 3.7 | 8.6 | 1.9, 3.3, 42.4 | 5.5, 7.0, 46.1 | 24.0 | 38.5 (6.08 GB, 158 MB/s) |
| 6 | 3.8 | 2.5 | 1.9, 3.2, 43.4 | 5.6, 6.9, 47.2 | 24.0 | 29.8 (6.08 GB, 204 MB/s) |
| 2 | 1.2 | 0.7 | 2.4, 4.5, 58.1 | 3.6, 5.7, 59.4 | 24.0 | 32.3 (6.08 GB, 188 MB/s) |
| 4 | 18.0 | 1.3 | 1.1, 1.3, 30.1 | 19.1, 19.3, 48.1 | 24.0 | 40.0 (6.19 GB, 155 MB/s) |
| 3 | 50.0 | 0.8 | 0.85, 0.88, 1.07 | 50.9, 50.9, 51.1 | 13.8 | 29.1 (5.32 GB, 183 MB/s) |

- **After the long delay the resync took 1.07 s,** against a target of 5 s, and the last backup was in both regions at 4.2 s. The last fence
  preceded 0.8 s. The delay was 1.3 times the bound of run 1, but 1.7 times this run's own. The largest group's nodes had received its branch about 36 s
  into their traffic, so 1.3 times, or 38 s, would have been marginal.
- **Half the delay missed its target** of 24 s. The delay was 0.45 of the bound. The largest group's source averaged 78 MB/s, where the probe
  got 165 between the same machines. For the first half of that time its replicas also received other groups.
- **At a delay of 0, branches did not delay the last group.** One reference run, with other sources, cannot establish a gain, nor a difference of 3%.
  The last group took 1.8 times the link limit, and 1.10 and 1.46 times the node bound.
- **They did delay the stand-down,** from 0.7 s to 2.5 and 8.6 s, and the detection of the split from 1.2 to 3.7 s. On one machine,
  [pausing branches during stand-downs](peer-branches.md#what-went-wrong) had removed the former. The cause here was not found.
- The node bound is imprecise. The probe into the same three replicas gave 158, 188, 204 and 232 MB/s. Into the last group's replicas of runs 1, 2 and 6, it gave 103, 109 and 138.
- In run 1, replicas were reported as slow 11 times and payloads fell back to direct delivery 8 times, without an injected fault. Run 2 had one such
  event, and runs 3, 4 and 6 none. One of the slow replicas belonged to the last group. It received about 40 MB/s from then on, so that group was probably
  `protected` with two standby copies.

### A slow replica interrupted the resync

In run 5 the cap applied from the heal. Peer branches filled that node's input at 34 MB/s, and for the next 25 s it and its
peers logged 180 times that heartbeats were unanswered. Both regions showed every split only after 10.4 s. Nine tenths of the groups were sealed
4 to 5 s after the command, and the last after 13 s. Two groups ended as `interrupted before anything changed`, with the advice to repeat the command.
The benchmark does not repeat that outcome, so the run has no score and was not verified. Payloads fell back to direct delivery 17 times.

No replica was reported as slow. That detector runs only during a resync, and branches precede it. We suspect that
heartbeats queue behind bulk data from many senders, whose windows are independent. The same cap had cost one group on 3 + 3 machines little.
This is not fixed, and the run was not repeated, with or without branches.

### Other observations

- At one heal, a node closed 123 link connections in 60 ms because 312 were in their handshakes. That is the limit with 20,000 descriptors; the
  systemd unit's gives 1,024. A node of 32 has about 290 established ones.
- A machine was lost after run 5, with its log of that run. Run 6 used a replacement.
- Verification took 100 to 205 s, set by the load host with the largest group. It was 77 s on an earlier build; the difference was not examined.

## 0.4.0

### Power loss with payloads before references, on 3 + 3 machines

Question: chunk payloads are now stored on each replica before their reference is logged (86f56b88). Does a resync stay byte-exact when nodes lose
power during it and just after `protected`? Killing a process keeps its unsynced writes, so this needs machines.

The nodes ran 5575e578 on 2 vCPUs each, with TLS and 80 ms. Each power loss ended 2 s later, and times count from the heal.

```sh
custody bench storm --config client.yaml --groups 8 --skew 1 --data KIND --mirrored-bytes 100MB --survivor-bytes 1200MB --loser-bytes 100MB \
    --write-rate 1MB --loser-write-interval 250ms ...
```

| `KIND` | Link | Power losses | Last group |
|---|---|---|---|
| `random` | 400 Mb/s | A losing node at 7 s, the losing region at 19 s, another losing node at 39 s | 77 s |
| `postgres` | 120 Mb/s | A losing node at 7 s, the losing region at 19 s, the busiest source at 37 s | 47 s |

Within 2.5 s of the last `protected`, the losing region lost power again. It then took over during a cut. In both runs all 48 disks of survivors, backups
and standbys matched the model, `group verify` found all six replicas identical, and no node halted. At the region's first loss in the `postgres` run, only the largest group was still in transfer.

The `postgres` run was repeated on c0c79e64, which has combined log entries, folds from the log and encoded payloads. A third losing node was capped at 200 Mb/s, so that it
would fetch encodings; that it did was not confirmed. The last group took 58 s, and both checks were clean again.

### Questions for 32 + 32 machines

1. How long do `group apply` of 4,000 groups (67 s in 0.3.0, target 20 s) and a storm of 600 groups and 30 GB take: detection of the split
   (3.5 s, target 1.5), stand-down (3.2 s, target 1), and the last and mean group (33.5 and 3.9 s)?
2. With `postgres` data, does the storm end in a third of the link limit? If not, is the limit the replicas' network, their CPU, or the source?
   On one machine the nodes share their cores and have no network, so it cannot tell.
3. Does the range of the remaining time hold where nodes of unequal speed are the limit?

### Answers

docs/reference/performance.md has the five runs. In time order they were: incompressible on 27e0d73e, PostgreSQL on that build with and then without encoded payloads, 0.3.0, and incompressible on c0c79e64.
A script sampled each machine's CPU, network, disk and threads every second. All runs were verified, and no node halted.

- **`group apply` took 14 to 21 s, and 14 s with 0.3.0.** So the 67 s did not repeat, and no gain is shown. The wait until all were protected fell from 13 s to 3 to 4, with one 8.
- **After the heal the nodes' CPUs are full, in both releases.** For the first 2.5 s the mean node had 3.0 cores busy and 0.4 stolen. The compilers took 0.5, the accepting thread about 0.25, and the shards 0.9. Branches
  then arrived at 60 to 110 MB/s a node, before both regions showed the split. Holding them until then was not tried; without branches, 0.2.0 had needed 1.2 s.
- **Encoded payloads cut the losing region's network bytes from 49 to 30 GB,** for 20 GB of changes, and the last group from 56 to 26 s. The second figure overstates the gain: the slower run's last group
  had two replicas on machines with 1.6 and 1.8 cores stolen, and its last but one took 27 s, against 19. The link carried under a third of its rate, so 0.33 of the link limit is far away: a few large groups set the end.
- **One starved machine set the end of both incompressible runs.** In the first, five of the last six groups had a replica on a node with 2.5 cores stolen, which received 55 MB/s. Replacing it and a second one did not help: in
  the last run another had 2.6 stolen, and held all of the last six. 0.3.0 had a machine with 2.0 stolen, and kept the link full for 15 s.
- **That does not explain the last run's tail.** From 40 s on the job gained only about 0.1 GB, and two groups ended at 86 and 125 s. The starved node meanwhile received 20 to 50 MB/s, over 2 GB in all, and wrote as much. Its peers had disconnected from it 31 times
  with "receives no data" (2 times in the first run, never with 0.3.0), and it had logged lost payloads. It completed no rebuild in that time. [Its own entry](bugs/storm-with-a-starved-node.md) has the likely cause.
- **The balancer ran during every storm of 0.4.0.** Between the heal and the end, the losing region completed 1,467, 426, 520 and 1,393 replica copies, and 0 with 0.3.0. A move needs a gain of 5% of the mean load, which the arriving deltas exceed in a
  nearly empty region. About nine tenths were idle groups, and some went to the starved node. Their cost was not isolated.
- **The range of the remaining time held in 2 of 33, 5 of 13, 15 of 40 and 3 of 48 samples.** It was mostly too low, by up to 1.7 to 3.7 times, and in the last run also 33 times too high. The forecast gives each transfer the fastest one's rate
  unless its own has been steady, and a starved node's is not. The range was tuned on one machine, where the link is the limit.

## 0.4.0 before its release

### Questions

1. Does a region of 160 nodes and 10,000 groups work: idle CPU, connections, `group apply`, `status`, a node's failure, and are all caches current
   within 3 s after ZooKeeper's leader is killed? 320 JVMs do not fit on one machine. Ten nodes on each of 32 machines should answer it.
2. With the starved node's stall and the balancer fixed, is the incompressible storm on 32 + 32 machines as fast as with 0.3.0? Only real machines are starved and unequal.
3. Is a destroyed node rebuilt three times as fast among 32 machines as among 8? On one machine all nodes share a disk.
4. Do credits, repair, recovery points and the resync work together among 64 + 64 unequal nodes, while in each region one machine is destroyed and one loses power?
   The script is first rehearsed on 5 + 5 small machines, because a power loss cannot be rehearsed on one.

docs/reference/performance.md has the resulting figures. All runs together took 530 core-hours. Question 3 was **not run**, for lack of time.

### The growth target

The guess was that idle nodes are cheap, so that ten could share a machine. It took three attempts.

| Nodes on a machine; vCPUs a node | Build | Result |
|---|---|---|
| 10; 0.8 | fd538111 | The regions had not finished starting after 4 minutes, with no groups. Nodes had up to 11,000 sockets and 1.9 GB, and ZooKeeper lost its quorum |
| 5; 0.8 | With the dial changes below | All were up after about a minute. `group apply` of 10,000 groups then overloaded both regions, which had not recovered after 5 minutes |
| 2 or 3; 1.6 | 72043726 | It worked. The apply took 60 s, and the regions were quiet 60 s later |

**The first attempt was a dial storm.** Each node has about 1,400 dialers. Each started an attempt every 500 ms, with a timeout of 5 s, and each attempt had a TLS engine. One machine had made 3.1 million attempts,
and had 90,000 sockets in `SYN_SENT`. Its tunnel, which ten nodes shared, was saturated and lost packets, so machines of their own would have suffered less. But any cut has the same overlap, and
at the heal every pending attempt connected and ran a handshake.

| Change (891f1888) | Reason |
|---|---|
| The TLS engine is created once TCP is established | A cut allocates none |
| An attempt that connects closes those that have not | One handshake for each connection |
| The dial interval grows with the node count: 500 ms up to 47 nodes, 1 s at 64, 2.5 s at 160 | A shard starts about 64 attempts a second at most |
| Not built: a budget of concurrent attempts for each shard | Dead nodes would hold its slots, and a heal would need several rounds |

The changes were not measured separately, and the second attempt also halved the nodes on each tunnel, so **their gain is not isolated**. A node that was starting then had 2,500 sockets and 0.4 GB.
The first version logged a warning when a read failed before the connect, because such a channel had no handler.

**The second attempt's overload sustained itself.** In six minutes the nodes closed 20,000 connections as stalled, and each needed new handshakes. `OutageMonitor` also probes every reachable peer node
twice a second from each shard that has a group without contact, which is a calculated 1,280 messages a second. Nodes sent about 10,000 packets a second, against 4,500 when idle. Neither loop was changed.
The third attempt showed the same symptoms during the apply, with 1,900 such disconnections, and recovered. Four ZooKeeper members of the second attempt logged a digest mismatch after they had synchronized with their leader;
ef079f66 tests that such a snapshot converges.

**The leader's failure misses its target by four to six times.** In one JVM all caches had been current after 2.0 to 3.5 s. Here all clients had reconnected after about 3 s, but the dead node's groups
had new primaries only after 12 and 14 s. In the second kill, one member's machine sent about 0.9 GB in 16 s, and the two other members' machines 0.1 GB each. We infer that most clients reconnect to one member, and that
reloading every placement from it is limited by its network, which one JVM could not show. `RecoveryPort.findServingMember` fits that: it returns the first member that serves. [Reading only the changed placements](placement-catalog.md#reloading-after-an-election) was rejected for saving at most 0.7 s. That was wrong.
The measurement requests a new group right after the kill, and polls every node's `custody_region_groups`, so it includes the creation and is an upper bound. The first node knew the group after 16.8 and 3.4 s.

### 32 + 32 machines

In time order: d8df8390, 0.3.0, 2a47d6b2, 0.3.0, and PostgreSQL on 6dd64151. All precede the larger chunks of 603fb7cd. No machine lost more than 1.1 cores in a 4 s test before the runs, so none was replaced; in the storms several lost 2 or more.

- **The stall is gone.** The last group took 39 and 36 s, where it had taken 65 and 125, with machines as starved as then. The first run's logs have two lines about copied or moved replicas, where earlier storms had hundreds of copies. Its busiest replica received 210 to 290 MB/s for most of the storm.
- **The mean is 2.8 s worse than 0.3.0's, and so is the stand-down.** Branches flow 1.5 s after the heal, and continue at over 100 MB/s a node through the stand-down, while the losing nodes have 2.3 to 3.0 cores busy and 0.7 stolen.
  [chunk-size-collapse.md](chunk-size-collapse.md) has the analysis. A patch that holds branches after a heal was ready, but there was no time to run it.
- From the second run of 0.4.0 on, the benchmark detects the split with three fewer queries, so its 3.4 and 2.6 s cannot be compared with the 7.6 s of the first, or with 0.3.0.
- PostgreSQL data took 29 s, against 26 s before. The link carried 5.8 GB for 20 GB of changes, and no node received more than 2.3 GB, so neither is the limit. The limit of the largest groups was not found.
- The range of the remaining time held in 42 of the 44 samples that had one, against 25 of 134 before. Its ends differed by a factor of about 4.
- A mistake cost 7 minutes: the benchmark of 0.4.0 refuses a deployment of 0.3.0, and the script waited for phases that had failed. 0.3.0's own benchmark was used instead, and its verification was left out.

### The incident on 64 + 64 machines

The build was 72043726. The benchmark gained `--recovery-point-interval`, with which it also verifies one point of each group. The rehearsal on 5 + 5 machines passed, with 1,650 disks and 100 points.

**The rehearsal missed a mistake in the script.** In `A && B || C`, B returned an error for a missing kernel setting, so the two nodes that were to lose power kept their data on a volume that the fault does not affect.
They were only killed. `node list` showed it, because their volumes were as large as the others'. The run was repeated with the script corrected. Both runs were verified, and both are published.

- In the second run those two nodes had volumes of 8 GiB, and the others of 53. The controller completed 1,269 copies during the run, against 21 in the first, and left them 57 and 44 replicas, where the others had about 190.
  One of them became too full for some of its replicas. So the power loss hit fewer groups than a normal node has, and the run also had a full node and rebuilds beside the resync.
- The link was cut for the audit 17 s after the last protection in the first run, which weakens that audit, and 4.4 s after it in the second. The oldest write that a standby then lacked was 4.2 s old.
- The slowest write took 25 s in both runs, and was sent at about the time of the first fault. Most other slow ones took just over the 20 s for which a server waits on the destroyed gateway. The further 5 s were not explained.
  In the second run a losing server saw its fence only after 27 s, presumably for the same reason; the last acknowledged write of a losing side was sent at 7.2 s.
- In the first run, copies of recovery points were refused about 250 times with `NO_SPACE`, although the nodes that were looked at had about 17 GiB free. That fits the rule for optional data, which needs three reserves (12 GiB) beyond the logs and the resyncs' reservations (calculated). Whether all were copied later was not examined.
- Servers' p99 was 1 s between the heal and the command, before any fault, against 37 ms before the cut.
- The destroyed nodes' replicas were not rebuilt, because the runs ended within `repair_delay`.
