# The remaining time of a resync

## Problem

The estimate was the remaining bytes over the recent mean rate. Its target is 20% once a fifth is done.

| Symptom | Cause |
|---|---|
| Too high by 46% after a node was killed | The mean included the pause, and a new primary had forgotten its group's rate |
| Absent from 30% of the answers on 64 + 64 machines | One group that took 2 s to answer suppressed it. This is inferred: 40 samples took about 100 s, which fits 13 such timeouts |
| 1 to 2 s for half a minute, on those machines | The largest groups finished alone, at their own nodes' rate |

## Design

Every replica counts its group's staged bytes in buckets of 500 ms. The link's rate is the median second. A group that does
not answer counts with its last answer, and the wait for it is subtracted. `CompletionForecast` then plays the scheduler's
order forward, with each transfer limited to the rate that single transfers have reached.

The groups' answers of five storms (2 GB, 600 groups, 8 cores) were recorded, and both estimators replayed on them. *Model* is
the production scheduler in simulated time. Each figure is the worst error, from a fifth until 5 s before the end.

| Storm | Bytes over mean rate | Forecast |
|---|---|---|
| 400 Mb/s, a survivor's node killed | 18% | 16% |
| 400 Mb/s, a loser's node killed | 46% | 14% |
| 400 Mb/s, database pages | 22% | 16% |
| 800 Mb/s | 11% | 10% |
| 1,600 Mb/s, where the machine slowed by a third halfway | 35% | **32%** |
| *Model*, 75 GB at 10 Gb/s, 30 MB/s a transfer | 89% | 9% |
| *Model*, the tail of one transfer at a third of the others' rate | 93% | 6% |

These are the runs on which the thresholds were chosen. Two later storms of 1.5 GB ran the final code, with a node killed after 10 s.
The worst error was 15% for a survivor's node, and **66%** for a loser's, whose median error was 8%. Presumably its pause filled half of
the rate's interval, which is only about 6 s that early.

## Finding one transfer's rate

The receiver cannot tell a slow transfer from one that waits for its turn, and a short one fills no bucket.

| Attempt | Result |
|---|---|
| The median byte's bucket, counting the first and last of a transfer as unlimited | Safe, but blind until transfers last 2 s: the *model* was 40% too low in 7 of its first 9 samples |
| Only the inner buckets, once they hold a fifth of the bytes | Fixed that, but took the aging share for the limit at 400 Mb/s: 82% too high |
| Also no bucket below the median of all, which is a lower bound | 16% there. One of 15 later storms of 500 MB was 367% too high, presumably for the same reason while every bucket was small |
| Also no bucket below 4 MiB (chosen) | The replays are unchanged. Transfers under 8 MB/s fall back to bytes over rate |

## What remains

- While all transfers last under 1.5 s their limit is unknown. A *model* storm of 6 GB at 10 MB/s a transfer was 42% too low until then.
- The total counts a rewritten block more than once, by 4% in these storms. In storms of 11 s, of which only a few seconds are
  sampled, the worst error was 6 to 28%.
