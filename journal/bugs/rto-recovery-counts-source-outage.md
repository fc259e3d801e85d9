# A failover's downtime included an outage of its source

Found by a model tester of 0.4.0, with `rto_recovery_counts_source_outage`. The source paused for 25 s after the target had become active. The failover and `report rto` gave 29 s instead of 4.

**Cause.** The logged downtime ends when the source hears of the takeover.

**Fix.** An answer to a fresh query carries the peer's wall clock, and so the age of its activation. `FailoverDowntime` subtracts that from the time since the stop. Each difference is taken on one clock. The result is null if the peer is silent or its latest timeline is another request's, and the report then uses the row's own times.

**Rejected.** The target's activation minus the source's stop includes the clocks' offset. A query before the request's last log entry would let another custody change turn a finished failover into a failed one.

**Test.** `ReportedTimesTest`: `failoverDowntimeExcludesLaterOutageOfSource`, and `failoverDowntimeIncludesOutageOfTargetWhateverItsClock` for the opposite case.

**Cost.** One wire field. A failover of over 1 s without managed servers needs one more round trip before its row is done, or 4 s if the peer has gone silent. A target of 0.4.0 sends no time, and keeps the earlier figure.
