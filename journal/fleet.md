# The cost of thousands of groups

All figures were measured on a shared 32-vCPU machine at a load average of 30 to 190, mostly once. They show where the
time goes, and little more. Changes without a figure were not measured by themselves.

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
there without a read: 3 million extents took 3.9 s, including the 2 s delay. Writing them ran at 40,000 a second, so 49
million would take 20 minutes (extrapolated), and that size has not been run.

## Found and not fixed

- After a false suspicion, the return of a primary to its preferred node interrupted 10 of 3,600 stand-downs.
- A file of 40,000 groups with 300,000 disks was refused. It is above the API's 32 MiB, and the CLI reports only that the
  write failed.
- Every node reads every change of a placement, so creating groups costs ZooKeeper nodes x groups reads.
