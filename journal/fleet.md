# The cost of thousands of groups

The figures down to "Scattered zeroes" were measured on a shared 32-vCPU machine at a load average of 30 to 190, mostly
once. Those after it come from 8-vCPU virtual machines that each ran one whole 3+3 cluster. Their speed differed by about
half, and varied over time. Changes without a figure were not measured by themselves.

## Idle nodes

With 4,000 groups an idle node used 13 to 22% of a core. Four loops ran whether or not anything had changed.

| Loop | Before | Now |
|---|---|---|
| Replicas | All, 4 times a second | Only unsettled ones; all when a node is suspected or returns |
| Primaries | All, 10 times a second | Busy ones; all once a second and when the link changes |
| Job controller | A ZooKeeper read 20 times a second | A watch, and a read once a second |
| Placement planner | All groups, twice a second | Only after a cache has changed, or while a repair delay runs |

Together they left 6.2 to 7.9%. In a CPU profile of 380 samples, the sweep of the primaries had 97, socket reads with their
handlers 97, flushes 55 and `epoll_wait` 40. With 40,000 groups the event loops take 15 to 20%, so an idle group is not
free. A primary with no sweep at all was rejected: lag control takes 2 s without a tick for a pause of the process, and
every part of a primary would have to report its next deadline. With a sweep, a forgotten deadline costs a second.

The planner still runs over all groups when a node's free space changes by 0.5%. On this shared disk that cost the
controller 14 to 23% of a core with 40,000 groups.

**A bug on the way.** The planner's new flag was merged with another early return, for an unchanged input. Together they
stopped the rounds while a repair delay ran, so a lost node would not have been replaced. Reading the merged method found
it.

## Stand-down

Three successive resyncs of 600 empty groups on one new cluster, in seconds from the request:

| Job | Submission answered | Median seal | 500th seal | Last seal | Job finished |
|---|---|---|---|---|---|
| First | 0.69 | 1.18 | 1.23 | 1.79 | 2.01 |
| Second | 0.08 | 0.20 | 0.24 | 0.51 | 0.64 |
| Third | 0.07 | 0.19 | 0.22 | 0.45 | 0.53 |

The guess was that ZooKeeper's writes dominate. They do not: most of the time is first use of the code. A node now runs a
sample job in memory after its start and prepares the codec of log entries. The first job then finished in 1.4 and 1.6 s
in two runs under a higher load, so the primary's and the replicas' paths are still cold. An AOT cache for nodes is the
next thing to try. The 88 groups beyond the window of 512 wait about 0.15 s more.

A job no longer counts diverged ranges, either at submission or when it reads a term. Each stand-down used to sum the
reservations of all the shard's primaries, which is quadratic. A backup's comparison starts 2 s after the seal.

A slot used to expire after 2 s even while its group was stopping servers, so the window bounded nothing in the case that
it exists for. A dispatched group now keeps its slot for a minute. An unforced takeover of 600 groups waited out two 2 s
probes, one for each window. Skipping the probe after another group's had timed out was rejected, because one missing
primary would let other groups take over from a reachable, active peer. Takeovers got a window of 4,096 instead: 4.5 s
before, and 2.6 s and 5.1 s in two runs after, the second at a load average above 120.

## Bounded records

A status carried every backup with its spec, and one above 40 MiB halted the node. The spec, history and backups are now a
separate request, with pages of 4 MiB.

Forgetting a request must not let it act again.

| Where | Options | Chosen |
|---|---|---|
| Jobs | Forget IDs after a time: a late resend would resolve to new epochs and act. Keep a digest. | 8 bytes for each deleted job |
| A group's table | Digests grow in every checkpoint. A time limit depends on clocks. Count the table's records. | A request carries the count at submission, and is refused once 256 records follow |

## Scattered zeroes

The comparison of a backup read both sides for every extent. It now remembers where the fork has a hole, and counts zeroes
there without a read: 3 million extents took 3.9 s, including the 2 s delay.

As the survivor's delta (`--scattered-survivor`), with heaps of 512 MiB, 10 million such blocks crossed the link in 17 s and 49 million
in 38 s, at one byte a block after compression. The peak resident memory was 756 and 790 MiB, so nothing had to change.

## Interrupted without a fault

10 of 3,600 stand-downs once ended as `interrupted`, and later 25 of 6,000 takeovers in a fleet of 40,000. Any new term
aborted a dispatched attempt, and terms changed for two reasons.

**Handovers.** The rebalancer, a returning preferred replica and a planned stop all start a term. A placement now records
the latest term that began with a failover, and only that aborts. Retrying in the controller was rejected: it cannot tell a
handover from a crash, after which the operator must decide.

**False suspicion.** Logging every task above 150 ms, with 40,000 groups, showed these longest ones:

| Task | Longest | Change |
|---|---|---|
| A completion of background work, not identified further | 6.0 s | None |
| The capture of a checkpoint, which encoded every changed group | 3.2 s | States are encoded beforehand, 8 to a task |
| The replicas' tick | 1.3 s | A group whose missing replica is on an absent node is no longer polled |
| The sweep of the primaries | 1.2 s | None beyond the slower sweep below, which this run already had |

Short tasks did not help by themselves. Netty runs queued tasks for up to 1 s before it polls sockets and timers, so any
chain of tasks delayed heartbeats by that much. With 5 ms, the slowest status query during the comparison of 49 million
extents fell from 2.0 s, which is its timeout, to 0.09 to 0.12 s.

**The wrong guess about memory.** A node with 40,000 new groups has 577 MB of live heap, so the local cluster's 2 GiB
seemed ample. All three runs with it failed or were abandoned: nodes stopped answering for seconds, and in two runs 6,180 and 8,212 of
36,000 stand-downs were refused with `peer_unreachable`. All of a node's threads fell silent together, which suggests full
collections, but those runs had no GC log.

## The window of a job

| Window | 600 stand-downs, seconds | 3,600 | 3,600 until protected |
|---|---|---|---|
| 512 | 1.3, 1.4 | 6.6, 6.8 | 7.0, 7.0 |
| 4,096 | 0.9, 1.1, 1.2 | 2.7, 3.5, 4.0 | 4.8, 5.9, 8.1 |

The second row also has the slower sweep of idle primaries. With 36,000 stand-downs the time fell from 51 s to 10.5 s, though with fewer written disks. Each
window waits for a round trip and four syncs, and does so behind the resyncs of the earlier windows. A larger window puts all
the fences first. It costs more `interrupted` groups when a controller crashes, and would stop thousands of servers at once.
So a job gets it only if none of its groups runs a managed server, and only after the first `done`: during a cut, the
groups stay queued.

What remains is CPU. During 3,600 stand-downs the six JIT compilers used 2.4 of the 8 cores, the event loops 1.8 and the
storage's background threads 1.0. During the creation the compilers used 3.5 and the event loops 1.9.

## Idle nodes again

| Change | Percent of a core per node |
|---|---|
| Before | 4.6 to 8.6 with 4,000 groups; 10 to 19 with 40,000 |
| Idle primaries are advanced every 5 s, and a spec is no longer compared on each tick | 4.4 to 7.2; 5.7 to 7.9 |
| Repeated timers share a grid; an empty cluster's event loops on the shared machine | 5.4 before, 3.4 after |

The sweep was 28% of the samples, yet slowing it gained little at 4,000 groups. The rest is independent of the groups: on
these virtual machines a wake-up is expensive, and each shard had 45 a second. The grid left 23. Nodes on one machine also
share the grid, so their heartbeats coincide, and separate machines will gain somewhat less.

The first minute is no steady state. With the checkpoint that follows the creation inside the interval, the same build
showed 6 to 15%, so the benchmark is run with `--idle 3m`. The listings also moved behind the idle period. That took the API's
time from 0.24 to 0.41 s down to 0.14 to 0.28 s, and left `group list` at about 1 s, because most of that is the start of
the command. No further change to the command was tried.

The build before the grid gave these results with 30,000 written disks, while the machines were at their slowest: creation
21, 24 and 26 s; `group list` 1.0, 1.0 and 1.3 s; idle 4.7 to 7.5%; restart 7.2, 8.9 and 11.5 s.

"Wake an idle shard four times a second" slowed two 100 ms timers that had nothing to do. A node's shards then woke 87 times a second
instead of 111, but the six nodes used 3.0 to 3.8% of a core against 2.8 to 3.7% without it, in one run each. It was reverted. Half of
what remains is the shards, and a fifth is compilation.

## Found and not fixed

- Heartbeats grow with the region: each shard has its own with every node, four a second for leases. Slowing or sharing them changes
  the time to detect a failure, and was not tried.
- Every node reads every change of a placement, so creating groups costs ZooKeeper nodes x groups reads.
- With 40,000 groups and six nodes on 8 cores, a node can still be suspected while it is merely slow.
