# A storm waits for minutes behind a CPU-starved node

**The stall is fixed;** see [Fix](#fix). It cost time, and no data: both slow runs were verified. A model that wrote none of the code diagnosed it from the samples of
[the storms on 32 + 32 machines](../real-machines.md#answers), by reading, and in the simulator. Line numbers are those of 3c82a25d.

The starved node did not receive its 2 GB twice. That was a catch-up, which ran beside two transfers that sent nothing at all.
Their primaries had probably dropped chunks without telling the senders, whose probe timeout had grown with the commit latency.

## Evidence from the run of 125 s

Times count from the resync command. The machines were sampled each second, and no log names a dropped chunk or a probe.

| Observation | Conclusion |
|---|---|
| From 40 to 125 s, north-1 received 2,068 MB. North-11 sent 1,317 MB in that time, and north-23 357 MB. Neither holds one of the last two groups | These bytes were not for the groups that the job waited for |
| North-11 had received 1,337 MB from 20 to 30 s, just after it suspected north-1. The groups that these two nodes share with north-1 were protected by 41 s | North-1 had left their in-sync sets, and received their entries once, as a catch-up |
| The job's progress was constant from 49 to 84 s, and from 87 to 118 s | The last two transfers were stopped, not slow |
| The source of `storm-00483` sent nothing from 17 to 84 s. It then sent the missing 9 MB in one second, and the group ended at 86 s | The sender started late, and all three replicas were ready |
| The source of `storm-00218` sent nothing from 30 to 117 s. It then sent 157 MB, and the group ended at 125 s | The same |
| From 55 s on, north-1 had about 0.5 cores idle, and its disk was 30% busy | The node did not limit the tail |
| The 31 "receives no data" disconnects and the 9 logged payload losses all preceded 30 s | They belong to the overload before the tail |

The run of 65 s is different. Its starved node received 35 to 63 MB/s from 5 s on, and the job never stopped.
With 0.3.0, a node with 2.0 instead of 2.5 cores stolen received 90 to 120 MB/s, and needed 1.8 GB instead of 3.2.
That run thus shows a slower node with more data. It neither shows nor excludes a higher CPU cost per byte.

## Cause

1. `SendWindow.java:150` lets a transfer keep 56 MiB uncommitted at any commit rate. Behind a starved follower that serves many groups, commits then take tens of seconds.
   0.3.0 limited that queue to [4 MiB plus 2 s of commits](slow-follower-received-chunks-twice.md) once a follower was late. 86f56b88 removed the limit.
2. `ChunkReceiver.java:118-121` drops the waiting chunks after 10 s without staging one, and sends no feedback. The probes that wait there are dropped too.
3. Only a later probe reveals the gap. If the oldest lost chunk entered at a follower, as about two thirds of a large delta's do, `DeltaTransfer.java:303`
   waits for the stall timeout. `PeerPath.java:80` sets that to 1 s plus three times the smoothed commit latency, without an upper bound.
4. The acknowledgements of the chunks before the gap raise that latency and restart the timeout. Nothing lowers it afterwards.

Steps 2 to 4 are the same in 0.3.0, so the regression is probably step 1. That rests on reading: the reproduction was not run on 0.3.0.
The mechanism is reproduced. That it stopped these two groups is an inference: it needs smoothed latencies of about 12 to 30 s, which the run did not record.
A relayed chunk that a disconnect loses has the same timeout.

## Reproduction

In the simulator, use the set-up of `ChunkRelayTest.startResync`. Once chunks are shared, call `setBacklogged(true)` on a follower's store, and clear it after some time.
No message is lost. These are simulated seconds from the end of the backlog until `protected`, for a delta of 2 MiB and seeds 1 to 8.

| Build | Backlog of 8 s | 15 s | 30 s |
|---|---|---|---|
| Unchanged | 1.0 to 2.8 | 22 to 25; seed 2: 3.2 | **42 to 45**; seed 2: 3.2 |
| Without the drop of step 2 | 1.0 to 2.8 | 1.0 to 3.0 | 1.0 to 2.8 |
| A probe after 2 s for every chunk | 1.0 to 2.8 | 3.2 to 6.3 | 3.2 to 6.3 |
| The drop is reported as a gap | 1.0 to 2.8 | 1.2 to 4.0 | 1.0 to 4.0 |

In the slow cases, no acknowledgement arrives for 21 and 41 s. After a drop, the link carries 1.1 times the delta. No other test ran with these changes.

With processes, the stall itself was not reproduced. Run `custody bench storm` with `random` data and several deltas of over 48 MiB, below which no chunk is relayed.
From the heal on, limit the CPU time of one losing node with a cgroup's `cpu.max`, so that commits pause for over 10 s while it stays in sync. Then remove the limit.
The symptom is a constant `transferred_bytes` on idle nodes. A pause of the process does not serve, because the node leaves the in-sync sets after 2 s.

## Fix

**The receiver reports what it drops, and bounds what it accepts.** No sender should infer a deliberate drop from silence.

- When it drops data chunks, `ChunkReceiver` ends their round, and acknowledges a gap with the next commit. The last row above measures that.
- A relayed chunk is probed after 5 s at most, whatever the commit latency. That covers one that a disconnect loses.
- [The commit credit](../commit-credit.md) replaces the fixed 56 MiB. That entry has the runs with processes.

Two tests of `ChunkRelayTest` fail without the first two changes, in each of three seeds: `resendsDroppedChunksAsSoonAsCommitsResume` and `detectsALostRelayedChunkInBoundedTimeAfterSlowCommits`.

| Alternative | Objection |
|---|---|
| Never drop | Each restart of a transfer adds a window to the heap (04683c5b) |
| Probe after 2 s | A probe overtakes a relayed chunk on a slow path, which costs a rewind and suspends the entry node for 30 s |
| Probe through the entry node | A broken relay loses the probe too, so the direct one would still be needed |

## Other findings

These rest on reading and the logs. Their cost was not isolated.

- **The balancer added to the overload.** North-1 completed 85 copies from 4 s before the command until 25 s after it, and deleted 85 replicas afterwards.
  `LoadBalancer.java:102` compares a gain only with the mean load, and a node that stores slowly looks empty. Optional moves should wait while a resync runs, or need an absolute gain.
- **"Check the MTU" misleads here.** `Connection.java:99` allows a connection with clients' data 3 s for an answer, while node heartbeats come from another thread. A starved shard meets both conditions.
- **The catch-up ran at about 20 MB/s for each source,** for one group as for two, into a node that had taken 55. The send credit of `IntakeCredit` is the only limit that a source's shards share.
  By reading, that window grows only to 25 ms of the rate, or a quarter of the idle latency, and below two entries it sends a pair and waits for both. A starved node that answers after 100 ms thus gets 2 MiB in that time. This is not fixed.
  The groups had two standby copies meanwhile. The node's backup copies waited too, because `BranchBudget` counts a catch-up's chunks as a resync.

## Wrong guesses

- Repeated payloads: the senders' counters show other groups' data.
- A catch-up that blocks the resync. The last transfer resumed 3 s after the catch-up ended, but the other resumed in the middle of it.
- A store backlog, or the pause while a disk is measured. At 85 s, the same shard stored one group's payloads while the other group stayed stopped.
