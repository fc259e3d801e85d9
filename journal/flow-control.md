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

## Disabling each write-side mechanism

This is incomplete. No mechanism was shown to change nothing, so none was deleted on these grounds.

| Disabled | Result |
|---|---|
| `WriteThrottle` | In `MirrorModel`, a writer at 20 times the link's rate reaches an age of 119 s in 120 s, with an RPO of 60 s |
| The limit on uncommitted bytes | Not rerun. [Earlier](storage-write-path.md), the neighbours' p99 was 88 ms without it and 27 ms with it |
| Held acknowledgements | Not rerun. This is the planted bug `acknowledgement-beyond-rpo` |
| The rate by the store's backlog | Not measured. It needs sustained writes on a real disk |
| `PartialBlockPrefetch` | Not measured. It needs a cold page cache |
| `MemoryBudget`, `RunningCalls`, `Outbox` | Not measured. They bound memory during a stall |
