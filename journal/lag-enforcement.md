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

## Measured

One run of `OverloadIT` at a load average of 48, RPO 12 s, one writer of 64 KiB blocks offering 75 Mb/s. Writes per half
second, and the reported age:

| Phase | Writes per 0.5 s | Age |
|---|---|---|
| First 3 s, not paced yet | 16 to 62 | rising to 2.6 s |
| Next 3 s | 4 to 18 | peak 5.8 s |
| Settled at 24 Mb/s (the link carries 23) | 19 to 26 | 1.8 to 4.4 s |
| Link dropped to 8 Mb/s (the link carries 7.6) | 1 to 20 | peak 7.9 s, then 2.5 to 4.8 s |

At 8 Mb/s the pacing is uneven: one 1 MiB chunk takes as long as the 1 s averaging time, and the backlog hovers around the
2 MiB exemption. Many heavy groups beside light ones have not been measured.
