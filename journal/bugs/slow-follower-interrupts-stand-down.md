# A follower behind a queue took a running primary for crashed

Found by `SlowNodeResyncTest.completesEveryStandDownBesideBulkTraffic`, which failed at 2631aa04: with one more log entry, one of 24 stand-downs ended `interrupted`.

**Cause.** All traffic to one node shared a slow FIFO queue. The primary's last reply left it 9 ticks before the suspicion, and the third node's 4 or 5. That counted as recent, so the slow node did not consider itself isolated.
It had asked the third node whether the primary still ran, but the answer was in the same queue, and no answer counted as "no". It deposed the primary as crashed, which ends the commands in flight,
and was later deposed itself. Whether the two last replies were far enough apart depended on the schedule.

**Fix.** A member takes over only once another replica has answered a heartbeat that was sent after it began to ask. In a FIFO queue the primary's own replies arrive before that answer. A primary that has restarted needs no such answer.

**Tests.** Two cases of `FailoverTest.followerBehindAQueueDoesNotTakeThePrimaryForCrashed` fail without the fix. With the fix applied to 2631aa04, the whole of `SlowNodeResyncTest` passes unchanged,
and a trace of it showed a takeover as a crash only of the node that a test had killed.

**Cost.** None while a round trip takes under 500 ms, because the question is asked that long before the suspicion. Otherwise a failover waits for one round trip to the third replica, without which it could not commit anyway.

**Not changed.** A primary behind such a queue can still remove one follower by the same evidence. That interrupts no command, and the follower rejoins.
