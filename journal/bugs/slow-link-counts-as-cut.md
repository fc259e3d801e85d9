# On a slow link, the mirror's own queue counted as a cut

- **Found by** a model tester of 0.4.0: `slow_link_counts_as_cut`.
- **Showed as** `cut`, and 90 s of lost writes, at 4 Mb/s behind a FIFO queue.
- **Cause.** The region's window never fell below 2 MiB, which is 4.4 s at that rate. Heartbeats time out after 3 s.
- **Fix.** `SlowLinkWindow` lowers the window to 600 ms of deliveries once every receipt and every ping is 1 s late, and no path then escapes it as a slow one. The script's queue fell from 2.2 MB to 437 KB. No window can recall what is in flight when the link slows down, so a cut is also deferred while those bytes could explain the silence.
- **Second attempt.** With 12 groups at 2 Mb/s, the first fix still logged `cut`. Paths that had been marked slow sent 128 KiB each outside the window, and the first silence came before any late receipt, so the reconnection repeated the burst. Slow paths now count, and the window restarts at 64 KiB after a silence with data in flight (`SlowLinkWindowTest`), which costs five round trips after a real cut.
- **Rejected.** Receipts alone as the signal: one slow node then shrank the window for all, and `SlowReceiverTest` measured 110 s for a delta of 2 s. `LinkQueueProbe` therefore pings three nodes. A longer timeout for every cut, which holds groups with a short RPO whenever the standby is lost. The deferral ends before it would hold a write.
- **Tests.** `LinkSchedulingTest.keepsTheQueueOfAVerySlowLinkBelowTheHeartbeatTimeout`, `RpoSuspensionTest.defersACutThatItsOwnChunksExplainUnlessThatHoldsWrites`.
- **Cost.** After heavy traffic, `cut` appears up to 30 s later, and a shorter cut gets no suspension. A round trip that grows by over 1 s is taken for a queue, which lowers the rate. A group whose RPO is shorter than the first silence still counts that as a cut.
