# The history checker had no partial faults

- **Found by** the testers of the recovery point, whose finds the checker had passed for two releases.
- **Cause.** Its faults killed, paused or isolated whole nodes, which the failure detector sees. Its `BOUNDED_LAG` also excused a release,
  a failover and a restore, none of which is a split.
- **Fix.** The faults `unlink`, `pair_cut` and `slow_disk` are added, and those excuses are removed.
- **Test.** On 0.2.0 the checker now reports the lag of a node without a link (R1). `HistoryCheckerTest` covers the new fault kinds.
