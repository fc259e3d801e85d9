# Connections that waited for memory exhausted a node's direct memory

**Found by** an independent, model-run test of clients.

**How it showed.** 4,000 clients of one node wrote 1 MiB requests. Within 10 s its 2 GiB of direct memory were used up. It stayed alive, but acknowledged no write and missed heartbeats.

**Cause.** `MemoryBudget` counts a request from its header on. A connection that waits keeps the buffer of its last read, which was up to 1 MiB and is in no budget.

**Fix.** An NBD connection reads at most 32 KiB at a time, up to 32 times per turn of its loop, and stops at the first request that must wait.

**Rejected.** Charging the buffers to the budget: a waiting connection would then hold memory that it cannot release before it gets more.

**Cost.** Up to 32 system calls per MiB written in place of one.

**Limit.** Netty reads the whole socket buffer once a client has shut down its output. That input has [a limit of its own](half-closed-connections-exhaust-direct-memory.md).

**Test.** `ReceiveBufferTest`: 48 connections to a stalled group kept 35 MiB before, and now keep under 3 MiB.
