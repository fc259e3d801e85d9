# One write queue, and no pacing of a backlog that drains

Every timing here was measured on a 32-core machine that other work loaded to an average of 24 to 67.

## One queue

A write passed four queues in series and was validated after them, so a duplicate was charged to the throttle. It waited for
space by being sent again: 11 sends for a shortage of one second in `SpaceShortageTest`, and now one. No metric named the wait.

It is now validated on arrival, and again at the head of one queue, which checks each limit in turn. The time of all queued
writes counts toward the head's reason. The cost is that a write without space delays the group's other disks too, for up to 5 s.

Chunks have a second instance of that queue. One for both was rejected on paper: a write to a clone can wait for a chunk of its
origin, which would be behind it.

## One rate estimator: failed

The three token buckets and the three duty cycles each became one class. `DeliveryRate`, an exponential average, was rebuilt on the
sliding window of `RateEstimator`, with windows of 1, 1.5 and 2 time constants. Each failed `neverDelaysWritersBelowLinkRate`, and
the shorter two also `settlesAtEqualSharesOfLinkRate`. With the rules below, the longest failed 4 of 29 cases. `DeliveryRate` stays.

## Stalls after a heal

Sixteen groups each write 4 KiB every 100 ms and 1 MiB every 8 s, 2.8 MB/s in all. After a heal, single writes took 5 to 6 s.
There were two causes.

1. After a short cut the groups enter enforcement at once, and the size of the backlog alone started pacing, at half of each
   group's share. One 1 MiB write then overdraws the bucket for seconds. Pacing gains nothing there: while the writers are slower
   than the link, each delta is shorter than the last. **The drain rule** starts it only if the mean rate of change reaches the
   delivery rate, or the backlog takes half of the RPO. Once a write has waited, the old hysteresis applies, because pacing
   itself lowers that mean.
2. After a long cut, a small resumed delta precedes the backlog, which looked like growth. **The span rule** also requires the
   transfer to have run for 80% of the age at its start. That made the comparison with the previous delta's size unnecessary.

The longest write after the heal, one figure for each run:

| Version | Cut of 20 s, 40 Mb/s | Cut of 80 s with a delta in flight, 100 Mb/s |
|---|---|---|
| Before | 5.09 s, 5.52 s | 6.18 s |
| The drain rule alone | 0.04 s | 6.40 s |
| The span rule alone | 5.03 s | not run |
| Both | 0.04 s, 0.06 s | 0.02 s |

Writers that the link cannot carry still converge. `bench overload --scenario resync --heavy 2 --light 4 --rpo 12s`, one run each,
took 74.3 s before and 71.8 s after, with a highest age of 9.3 s in both.

Rejected on paper: a deeper bucket, which gives heavy writers the same burst and still slows light ones; and exempting resumed
deltas, which leaves the first cause. A group that is catching up at over 80% of its delivery rate is still paced.

## Disabling each mechanism

One run for each figure, unless two are given, at load averages of 37 to over 200. **A latency difference below a factor of 3 proves
little there.** No mechanism was shown to change nothing, so none was deleted.

| Disabled | Workload | Figure | With it | Without |
|---|---|---|---|---|
| `MemoryBudget` | One client pipelines 1 MiB writes to a stalled group | Accepted | 51 MiB | 1,800 MiB, then `OutOfMemoryError` |
| `WriteThrottle` | `bench overload --rpo 12s --duration 25s --heavy 3 --light 4` | Longest write; highest age | 0.18 s; 5.1 s | 16.7 s; 25.4 s |
| `Outbox`'s window | A follower returns 700 MiB behind | Highest resident memory; connections closed by overflow | 0.7 GB; 0 | 1.3 GB; 2 |
| Uncommitted bytes | `bench write --rows fairness`, beside the sequential writer | Light writers' p99; writes a second | 39, 40 ms; 65, 64 | 84, 58 ms; 26, 47 |
| | | The sequential writer, MB/s | 122, 120 | 200, 285 |
| `HandoverPacer` | `bench fleet`, with the next row | Longest write during a stop | 0.16 s | 1.49 s |
| `PrimaryTicker`'s idle interval | `bench fleet` | Idle CPU | 5.3% | 19.7% |
| `ShortTurnEventLoop` | The fairness row | Light writers' p99 | 39, 40 ms | 40, 85 ms: inconclusive |
| `PartialBlockPrefetch` | 512-byte random writes, while the page cache is evicted | Their rate; light writers' p99 | 1,072; 66 ms | 603; 122 ms: inconclusive |
| `PermitQueue`, with `Outbox`'s window | A wiped node with 200 groups and 1.5 GB | Rebuild; connections closed by overflow | 13 s; 0 | 22 s; 6 |
| The rate by the store's backlog | `bench write --rows random_write --disks 4 --disk-size 64MiB --runtime 25s` | Writes a second; p99 | 6,843; 82 ms | 4,648; 150 ms: inconclusive |
| `ShardLoad`'s pace | The same | | | 6,531; 81 ms: inconclusive |
| `GarbageFiles`' duty cycle | The same | | | 2,886; 192 ms: inconclusive |

The last three runs had the same write amplification of 3.2, so they were too short to start a rewrite, and show only the machine's noise.

Not run: `RunningCalls`, `DeferredTasks`, `ScanQueue`, `Scrubber`, `CopySender`'s window and the wait for space. Held acknowledgements and
`CloneRequests` carry promises, and have planted bugs instead.

## Stalls after a heal, against 0.1.0

The workload is that of the section above. The twelve clusters ran at the same time on an otherwise idle 32-core machine, on tmpfs, and were
started alternately.

| Longest write after the heal, s | 0.1.0 | Now |
|---|---|---|
| Cut of 80 s with a delta in flight, 100 Mb/s | 6.45, 6.15, 6.62 | 0.03, 0.05, 0.02 |
| Cut of 20 s, 40 Mb/s | 4.50, 5.54, 4.89 | 0.05, 0.04, 0.05 |
