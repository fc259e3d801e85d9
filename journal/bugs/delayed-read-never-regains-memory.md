# A delayed read waited for good behind paused clients

Found by a model tester of 0.4.0 (`delayed_read_never_regains_memory`). A read that had waited over 5 s got no answer while clients of other groups held the shard's memory.

**Cause.** Only a connection's first request counted as a waiter, so no paused client was closed.

**Fix.** A request that asks for its memory again counts too.

**Test.** `ShardMemoryTest.evictsPausedClientsForARequestThatWaitsToRegainItsMemory`.

**Cost.** None.
