# The limit on replicated state covered only the primary's heap

**Found by** reading the code (row S13).

**How it showed.** In the simulator, a spec was accepted although a follower's shard was past its limit, as it can be with a smaller heap or other groups.

**Fix.** Each answer to a heartbeat has its shard's usage and limit. `StateLimits` checks those of all in-sync members.

**The standby.** A spec was also accepted although the peer region's shard was past its limit. From three quarters of the limit, custody reports now carry the usage, and
`group apply` checks those of all the groups that the shard leads. A report expires after 45 s, so a lost region limits nothing.

**Limit.** A standby, and a replica that is rebuilt or moved, still accept whatever they are sent, because refusing would cost a copy. So the limit can be passed by what is applied
between two reports or during a cut, and by a lost node's replicas. It is a sixteenth of the heap, and a state takes at most seven times its size.

**New replicas** were examined again. A wiped node past its limit is rebuilt, and the group's further growth is then refused. That stays: at those ratios, a heap is exhausted only from
about 2.3 times the limit (calculated, not measured), whereas a refusal would leave a group with two copies from the limit on.

**Tests.** `StateLimitsTest.limitsStateBySmallestHeapOfReplicas`, `rebuildsReplicaPastLimitOfItsShardAndThenRefusesGrowth` and `limitsSpecsByHeapOfStandbyWhileItReports`.
