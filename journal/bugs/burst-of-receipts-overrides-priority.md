# On a slow link, a burst of receipts let a resync of lower priority send 2 MB

- **Found by** `ResyncPriorityIT`, at a load average of 170: the second resync received 1,163,264 bytes, where 1,055,744 are allowed. It had failed once in 0.4.0 too.
- **Cause.** The region's window adds 400 ms at the rate of the last 100 ms. After a node's pause, the receipts of the whole pause arrive within those 100 ms.
  The window then exceeded what the first resync requests at a time, so the second got the rest, and its connections shared the link for seconds.
- **Fix.** If receipts take 1 s more than the lowest latency, `LinkCapacity` uses at most the rate of the last second.
- **Cost.** None was measured. The window is unchanged below that queue, also on a link whose round trip is that long. No storm benchmark was repeated.
- **Test.** `LinkCapacityTest.keepsWindowSmallAfterBurstOfLateReceipts`. `ResyncPriorityIT` is unchanged.

A copy of the process test traced the sender, and paused the first resync's source for 0.7 s at the start of each measurement. The link has 1 MiB/s, and the load average was 90 to 180.

| Four measurements each | Without the fix | With it |
|---|---|---|
| In flight after the pause | 4.9 to 7.1 MiB | About 2.5 MiB |
| Received by the second resync, in KiB; about 1,050 are allowed | 768, 504, 656, 884 | 152, 152, 144, 152 |

So the pause reproduced the mechanism, but no failure of the assertion.

**Wrong guess.** [Data in flight in the previous order](../link-scheduler.md#resyncpriorityit) had drained before the measurement in every trace.
`ModelRegion` did not show the bug when its receipts were delayed.
