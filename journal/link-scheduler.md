# Link scheduler

## Problem

Each shard sent by itself, with a window of 2 to 16 MiB on one connection. Nothing ordered a storm across shards, no rate
could be configured, and a 4 Gb/s storm took 7 to 9 s against a limit of 2.15 s.

Figures marked *model* come from `ModelRegion`: the production scheduler in simulated time, on a FIFO link with an 80 ms round
trip. All others are single runs of `bench storm` on a shared machine, at the load average given.

## Decisions

- **Credit in bytes, not shares of the rate.** A rate that a busy shard cannot use is lost until the next round, and the
  coordinator would have to estimate each shard's ability. Credit that is not spent is simply not renewed. Shares were not built.
- **No election.** The elected controller takes 5.2 to 6.1 s to replace, more than a killed node may cost. The coordinator is
  the first reachable node by name. *Model:* its death costs under 2 s. With a surviving node killed 8 s into a 400 Mb/s
  storm, the last group took 24.3 s against a link limit of 21.5 s, with 1.004 x the payload on the link (load 50).
- **A window, not a delay or loss signal.** The region keeps on the link what arrived in the last 400 ms. The emulator and TCP
  both hide loss, and a minimum delay cannot be measured under a standing queue without draining it.
- **Weights instead of strict deadlines for protected groups.** By deadline, a light group waits behind any heavy one that is
  late, and heavy groups get the link in bursts, from which the write throttle cannot estimate a rate. Argued, not measured.
- **Aging is a fixed twentieth** of the unprotected share. A priority that rises with waiting ends as first come, first served
  in a long storm. *Model:* 600 groups at 400 Mb/s finish with a mean of 3.29 s against 3.07 s for a perfect order.
- **Staging does not overlap Stop.** A group needs 2.5 round trips and 7 commits from the command to `protected`. The overlap
  would save one commit and the servers' stop time, but an active region would have to accept chunks. Not built.

## What each change gained

| Change | Before | After |
|---|---|---|
| Compression; database pages at 400 Mb/s (load 52) | | 0.482 x the payload. At load 170, chunks skipped for lack of CPU made it 0.510. |
| Its cost for random data | | 1.004 x the payload |
| Largest delta first once it is on the critical path; *model*, 64 nodes, 44 GB at 10 Gb/s, 200 MB/s per group | last 47.3 s, mean 4.96 s | last 36.0 s, mean 5.06 s; the link needs 35.5 s |

That model run exchanged 2,300 messages a second. On real processes the coordinator's thread used 0.6 CPU-seconds in a 12 s
storm of 12 shards. Receipts and stripe balancing, below, were not measured by themselves.

## What went wrong

- **The window first counted a chunk until its commit.** Above 400 ms of commit latency it then collapses to its minimum. At
  load 135 the link carried under 12 MB/s for the first second of a storm. The standby now sends a receipt on admission.
- **Keeping chunks after a gap cost more than it saved.** They moved the staged address while the sender rewound, and one lost
  chunk caused up to three rewinds. The receiver now drops the rest of that round.
- **Taking turns among stripes** leaves the chunks sent before the others opened queued on the first. A chunk now takes the
  least loaded stripe. I suspected this of a 0.7 s gap near the end of two runs, but a third run without the change had none.
- **Netty runs queued tasks for up to 1,000 ms before it polls its sockets.** `ScanQueue` queued its own next step, so comparing
  the new backups starved the standby's shards. A storm with a cold cache showed 63 groups leaving `protected` and 35 MB resent.
  With the old queue, a 1.6 Gb/s storm fell from 200 MB/s to between 0 and 140 for most of 3 s, beginning when the comparisons
  do, and resent 0.8% (load 86). With a timer and a 5% duty cycle two runs (load 114 and 55) had no such dip and resent nothing,
  but both stalled at the end and finished later: 13.7 and 9.8 s against 8.7 s. I suspect the scans of shards that had finished,
  whose cold reads share the disk with the last commits. They now stay slow for 10 s instead of 1 s, which is not yet measured.

## The limit on a fast link

At 4 Gb/s and 80 ms, a 2 GiB storm held 430 to 510 MB/s from 1.5 s to 5 s, and then spent 2.5 s on its largest group: 7.9 s
against 4.3 s (load 46, before the critical-path rule and the scan fix). One group of 1.5 GiB alone reached about 190 MB/s
(load 26). The standby primary's loop spent 4.1 ms per MB, 1.6 ms of it in the kernel. Copying and checksumming each entry
once per follower made up 36% of its Java samples. Going further needs that work off the loop. JIT compilation took another
7 to 13 CPU-seconds per region in each of these short storms.

Not tested: packet loss, and socket buffer limits on a real long path. The emulator terminates TCP.

## `ResyncPriorityIT`

It failed twice under overload. The first guess was that data in flight in the previous order outlasts the 8 MiB for which the test waits.
A trace of the sender showed another cause: [a burst of receipts tripled the window](bugs/burst-of-receipts-overrides-priority.md). The test is unchanged.
