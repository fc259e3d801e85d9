# The limit on replicated state covered only the primary's heap

**Found by** reading the code (row S13).

**How it showed.** In the simulator, a spec was accepted although a follower's shard was past its limit, as it can be with a smaller heap or other groups.

**Fix.** Each answer to a heartbeat has its shard's usage and limit. `StateLimits` checks those of all in-sync members.

**Limit.** A standby, and a replica that is rebuilt or moved, accept whatever they are sent, because refusing would cost a copy. The limit is a sixteenth of the heap.

**Test.** `StateLimitsTest.limitsStateBySmallestHeapOfReplicas`.
