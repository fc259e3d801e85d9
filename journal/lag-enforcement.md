# Holding the recovery point

## Problem

The group file defaults to `rpo_policy: enforce`, but the baseline only reported lag. A writer that outruns the link must be
slowed smoothly, light writers must not be, and the bound must hold even if the link collapses.

## The bound and the pacing are separate

The bound is checked when the reply is about to leave, not when the write is admitted: a commit can take seconds during a
failover, so a check at admission proves nothing. Pacing only has to keep the bound from being reached.

## Pacing options

1. **Pace by the predicted age of the oldest write.** Rejected on paper. That age is the sum of two consecutive transfer
   times, so the feedback is delayed by a whole delta. With a slope steep enough to react (rate factor 2 at 40% of the RPO,
   0.1 at 90%), the linearized recurrence `x[k+1] = x[k] - 1.25 (x[k] + x[k-1])` has roots outside the unit circle.
2. **Grant write credit for each chunk acknowledged.** Rejected on paper. It needs no rate estimate, but 600 heavy groups on
   400 Mb/s each get a 1 MiB acknowledgement every 12 s, which is a stall and a burst.
3. **Pace by backlog over delivery rate** (chosen). The backlog is a first-order system, so it cannot oscillate. A target
   of a quarter of the RPO would put the age at the RPO exactly when the link drops to a third, so the target is a sixth.

A small delta's delivery rate measures the round trip (4 KiB in 50 ms), and would pace an idle group's first burst to almost
nothing. So nothing is paced until one transfer has run for a thirtieth of the RPO.

## What the scheduler needed

With smallest-first order, equally heavy groups are served one after another, so each sees a rate of zero and then the whole
link. Protected groups now take turns by chunk. The fixed window of 16 MiB per shard is 44 s of queue at 3 Mb/s; it is now
what the shard delivered in the last 500 ms.

## First version, measured

One run of `OverloadIT` at a load average of 48, RPO 12 s, one writer of 64 KiB blocks offering 75 Mb/s. Writes per half
second, and the reported age:

| Phase | Writes per 0.5 s | Age |
|---|---|---|
| First 3 s, not paced yet | 16 to 62 | rising to 2.6 s |
| Next 3 s | 4 to 18 | peak 5.8 s |
| Settled at 24 Mb/s (the link carries 23) | 19 to 26 | 1.8 to 4.4 s |
| Link dropped to 8 Mb/s (the link carries 7.6) | 1 to 20 | peak 7.9 s, then 2.5 to 4.8 s |

At 8 Mb/s the pacing is uneven: one 1 MiB chunk takes as long as the 1 s averaging time, and the backlog hovers around the
2 MiB exemption.

## Second version: many writers

`MirrorModel` (test code) drives the production throttle with groups that offer 3 x a 400 Mb/s link, which serves them in
turns. Each row is the worst of ten phases of the drop. Rates are per second, as a multiple of a group's share.

| Groups, link | First version: age, lowest, settled | Now: age, lowest, settled |
|---|---|---|
| 6, constant | 20.6 s, 0.95, 0.97 to 1.03 | 13.4 s, 0.90, 0.95 to 1.06 |
| 100, constant | 22.6 s, 0.23, 0.49 to 1.38 | 20.2 s, 0.55, 0.59 to 1.33 |
| 6, drop to a third | 45.2 s, 0.20, 0.95 to 1.06 | 34.9 s, 0.50, 0.94 to 1.13 |
| 100, drop to a third | 49.2 s, 0.15, 0.15 to 2.51 | 40.3 s, 0.42, 0.59 to 1.38 |
| 1 at 20 x the link | 63.6 s (stalls at the bound), 0.20 | 39.8 s, 0.50 |

The steps below were compared with 1 MiB chunks, which makes the ripple larger than in the table.

- **`max(1/2, target / backlog)` instead of `max(0.2, 2 - backlog / target)`**, with a prior of 1 MiB instead of the 2 MiB
  exemption, and pacing after 0.5 s if the backlog is already a quarter of the RPO. Together: the lowest second after a drop
  rose from 0.20 to 0.50, and the age at 20 x fell from 63.6 to 39.8 s.
- **Hysteresis.** With one threshold the ripple switched pacing off: 24 groups after a drop had seconds of 3.13 x their
  share. With a lower threshold for stopping, 1.40.
- **Smoothing over 2 s instead of 1 s** lost: the age after a drop rose from 42.6 to 45.3 s, and 100 groups became less even.
- **The early snapshot at 4 MiB instead of 16 MiB.** The throttle learns nothing before the first delta. The highest age of
  100 groups fell from 29.4 to 22.2 s.
- **A target of a tenth of the RPO.** An eighth gave 42.6 s in the model, but 54 s on real processes: light writers make the
  drop 3.35-fold for the heavy ones, and shards do not get exactly equal shares.

The throttle cannot make up for an unfair scheduler. With one window per shard, two of six writers reached the bound after
the drop and stalled for 20 and 24 s (lag 57.6 s). With the region-wide scheduler the worst latency was 1.4 s. Each is one
run on a loaded machine.

## Catching up

The first version paced a group only during a delta that was no smaller than the last. Pacing made the next one smaller,
which lifted it again. Pacing now lasts until enforcement starts, and begins as soon as the next delta is known to be too large.

A group that became protected with an age of 50 s and 25 s of backlog would stall at the bound 8 s later. Enforcement, and
with it `protected`, therefore waits until age plus backlog time fit into the RPO.

Unprotected groups are served one after another, so a queued one has almost no delivery rate. Not pacing it would let every
backlog multiply in each round, and pacing it by its own rate would stall it. It keeps 2% of the link, divided by its age in
RPOs. This was decided on paper.

Six split groups at 3 x a 24 Mb/s link converge slowly: those that are protected first take the 80% of the link that protected
groups may have. In one run, stopped after 3 minutes, four were protected, one was about to be, and the last had 58 MB left.

The scheduler follows its rule there, and the rule is what holds the promise. "Try half of the link for unprotected groups" was run
once against it, at 12 Mb/s on a shared machine:

| Protected groups' share | Resync of six groups | Highest age of a protected group | Samples in which one was `catching_up` again |
|---|---|---|---|
| 80% (kept) | 508 s | 29.5 s | 0 of 43,766 |
| 50% | 157 s | 68.5 s | 58 of 13,629 |

Half of the link is three times as fast, but takes groups past their RPO after they have been protected. A catching-up group also writes
half of what it delivers, which doubles its bytes.

## Staying protected

Killing one of the survivor's nodes made 86 to 117 groups leave `protected` for a time, and 69 left it on real machines. No standby
had lost anything.

| Cause | Change |
|---|---|
| A new primary reported `peer_unreachable` until its first query was answered. Status queries wait for the failover, so they arrive in just that round trip | It delays the status until then. Trusting the logged peer record was rejected: after a restart of the region, the peer may have taken over |
| While the standby changed its primary, the sender reported `peer_unreachable`, although enforcement went on | `protected` now lasts as long as enforcement, unless the link was down meanwhile |
| After a cut of just under 60 s, groups entered enforcement with no time left for their delta | The start needs a sixth of the RPO to spare, and half until a delta has measured the link |

The ages are computed as before. In four storms after a cut of 55 s, two with a survivor's node killed and two with a loser's, no group
left `protected`.

A standby that lacked a write of 41.5 s at one storm's audit looked like a fourth fault. The last group was protected 42.4 s after the
command, and its snapshot was taken at its stand-down, about 1 s after it. So that is the age of the first write after the
snapshot, and the audit's cut came before the next delta. This is inferred from the times. That age is now limited to 50 s.

## Checking the bound

Neither the simulator's nor the checker's random workload reaches the bound, because custody changes every few seconds. Each
got a scenario that stops the deltas. Claims use a lower bound on the time of a reply, since a paused gateway can deliver it
at any later time.

The first version reported `protected` before the entry that starts enforcement had committed. A crash in between left a new
primary that acknowledged writes past the RPO. It was found by reading, and is now the planted bug
`protected-before-enforcement`. Of 100 seeds, the simulator fails this many:

| Planted bug | Seeds | History checker |
|---|---|---|
| `acknowledgement-beyond-rpo` | 81 | `BOUNDED_LAG` |
| `enforcement-ends-at-failover` | 37 | `BOUNDED_LAG` |
| `protected-beyond-rpo` | 76 | `HONEST_PROTECTION` |
| `lag-ignores-new-acknowledgements` | 94 | not run |
| `write-times-restart-with-process` | 14 | not run |
| `protected-before-enforcement` | 4 | not run |

The checker first missed `enforcement-ends-at-failover`: the run ended before the writers had read the disks after the last
takeover. It now waits for them, and also tests the final images. Without a planted bug, 1,300 seeds passed; the age exceeded
the RPO at an audit in 931 of the last 1,000.
