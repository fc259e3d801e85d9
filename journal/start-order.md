# Starting groups in order

A failover of three dependent groups started all of them within 0.3 s, and reported 0.6 s of downtime for an application that was down for 20 s.

## Who waits

| Option | Why not, or why |
|---|---|
| The job dispatches tier after tier | An automatic takeover has no job, the target of a failover has none either, and the disks would wait too |
| Every start checks the dependencies | A crashed server would stay down because of another group's fault |
| **Each group's primary asks its dependencies, once for each activation** | It needs no coordinator, and the end of the wait is one log entry, from which any primary resumes |

One query serves all of a shard's groups that wait for the same dependency, because a primary runs only 32 calls of a type, and thousands
of groups may wait for one directory. A waiting group polls only its first unready dependency. The answer carries the chain to the cause,
which gives the message, and detects a cycle that two concurrent applies have made.

A blocked group keeps polling. A terminal failure would need a command to retry it, and would leave groups down after an automatic takeover whose
dependency was only late.

## A dependency in the other region

It may stay there, or be about to follow, and both look the same: a failover stops backwards, so a dependant arrives while its dependency still
runs in the old region. The job therefore tells each group which of its dependencies it moves too, and the failover's source passes that list on.

The first version accepted the standby's last report of the peer. The simulator then started a front end without its database, because
that report was from just before the region's loss. The standby now asks afresh whenever the answer would end the wait.

## Stopping backwards

A failover's command used to answer only when the servers ran in the peer. With an order that is a deadlock: the dependant's answer waits for
the dependency, whose dispatch waits for that answer. The command now answers at the change of custody, and a second call awaits the
servers without holding a slot of the job's window.

An interrupted dependant does not hold its dependency back. Holding it would keep the order, but one interrupted front end would keep
all the others down until an operator retried. The note in the result was at first kept in the controller's memory, and a seed with a controller
failover lost it. It is now derived from the job's log.

## Probes and hooks

A probe runs beside the driver's calls, not as one of them, so that a hung probe cannot delay a stand-down. Hooks run on the primary, because the list of
pending ones is in the group's log. The first version tied them to the activation alone. In the product's main case that left DNS wrong: the
old region survives a split through a takeover while it is still active, after the other region's hook has run. Such a takeover now runs them again.

## Figures

`scripts/measure-start-order.sh`: 3+3 nodes on one machine, a 40 ms link, three tiers of 1%, 25% and 74% of the groups, one `sleep` process
for each, and probes of 5 s. The target is 15 s plus 10 s. Measured from the first stop to the last readiness, on 32 cores that other
work kept at a load average of 65 to 170:

| Groups | Window | Until all are active, s | Until all are ready, s |
|---|---|---|---|
| 1,000 | 512 | 6.0, 2.6, 5.3 | 24.5, 19.0, 22.5 |
| 4,000 | 4,096 after the first group has moved | 13.4, 15.5 | 42.2, 53.2 |

The larger window's own gain was not measured.

At 4,000 groups a start took a median of 1.6 to 4.7 s beyond its probe, against 0.1 to 0.8 s at 1,000, and up to 19 s. Each node starts 1,000 servers and as many probes within a few
seconds, with one thread for each. In one run a node's shards missed 8 heartbeats meanwhile.
The nodes' Java code was not the limit: about a third of its samples were the supervisor's tick, which visits every server each 100 ms.

## Where the time went

On a quiet machine with 32 cores, three failovers of 4,000 groups took 29.6, 30.4 and 29.7 s, so load was not the only cause. The stops took 7.5 s, the probes 15 s,
and the starts of the two large tiers 7.5 s beyond their probes. The following profiles are from the loaded machine, and only their CPU times are comparable.

| Cause | Evidence | Change |
|---|---|---|
| A stop waits for two scans of all processes, and each tier for the one before | A scan of 4,500 processes took 380 to 440 ms of CPU time, most of it to decode every server's record | A scan takes over the previous one's records: 150 to 200 ms. Reading only the statuses takes 110 to 160 |
| All default instances of `SecureRandom` share one lock | In thread dumps, 29 to 111 probes waited for it in `Files.createTempFile`, and up to three of four shards behind them, for query IDs | Each event loop has its own generator, and probes name their files without one. Four later dumps showed no waiter |
| Starting a process | 8 to 10 ms of CPU time for a server, which takes four `exec` calls, and about 4 for a probe. That is 45 s for the last tier, or 1.4 s on 32 cores (computed) | None |
| The JDK creates a thread for each live child, one at a time | Shards waited in `Thread.start` for a background thread | None |

The flight recorder had missed the lock, because it samples running threads. Two guesses were wrong. One was that starts get slower with the open descriptors
of concurrent starts: 2,000 descriptors triple a start's cost, but a node has 300. The other was that a limit on concurrent starts would help much. In a separate program,
1,000 starts took 1.2 and 3.0 s without a limit, 1.0 and 1.5 s with 16, and 1.7 and 2.2 s with 4, at about the same CPU time.

Not tried: `posix_spawn` and `pidfd_open` through the foreign function interface, which would need one `exec` and no thread for a server,
and a slower tick for settled servers, which take 15% of a shard's samples.
