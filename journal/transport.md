# Node-to-node transport

## Problem

A thread hand-off costs about 80 µs on the test machine, and a write crosses several nodes. The link can also be cut
silently, or be so congested that one frame takes seconds, and the two must not be confused.

## Decisions

- **Shard i dials shard i**, and the accepted channel moves to that shard's loop after the handshake. Each direction has
  its own control and bulk connection, so there is no tie to break when two nodes dial at once.
- **Timeouts count loop ticks, not time.** A paused node has had no ticks, so it reads its sockets before it judges anyone.
- **Dial attempts overlap** (one every 500 ms, each with 3 s). One attempt at a time needs a timeout that is short for a
  heal and long for a slow link. With TLS, none starts beside an established TCP connection, because the handshakes
  [filled a slow link](operations-check.md#a-handshake-storm).
- **The control connection decides when the bulk one is dead.** Any received byte counts as life, and the bulk
  connection's own timeout is 60 s. The cost: if only the bulk connection dies silently, transfers stall for that long.
- **The background pool has no queue and no bound**, because its interface cannot tell a log sync from a fold.

Measured on a shared machine at load 40 or more, with transports alone in one process:

| Case | Result |
|---|---|
| First bulk message after a silent 4 s cut heals (40 ms round trip, old connections stay dead) | 226, 617, 486, 375 ms |
| First bulk message after a restarted listener is up and knows the sender's address | 15, 20, 10, 10 ms |
| Idle loops of a node with 5 peers | 0.5% of a core |

A whole idle node of a 3+3 cluster took 4 to 9% of a core, spread over ZooKeeper, JVM and shard threads. With 8 idle
groups the link carried under 1.7 kB/s in each direction.

## Encoding into pooled memory

A JFR profile put the copies of `Cbor.encode` and the zeroing of unpooled native buffers at the top of the transport's
samples, and Jackson's `ByteArrayBuilder` at 29% of all allocation. Frames are now written directly into pooled
segments. I expected a clear gain; it is small. fio, three alternating 3 s runs on an otherwise idle 32-vCPU machine:

| Workload | Before (fd09144) | After (a16d4e6) |
|---|---|---|
| 1 MiB read through another node, MiB/s | 725, 644, 654 | 673, 826, 786 |
| 1 MiB read through the primary, MiB/s | 958, 1119, 1040 | 1122, 984, 983 |
| 1 MiB write through the primary, MiB/s | 117, 107, 91 | 134, 133, 113 |
| 1 MiB write through another node, MiB/s | 136, 108, 160 | 137, 169, 164 |
| 4 KiB read, depth 1, through the primary, per second | 5261, 3965, 5215 | 4333, 4891, 4230 |
| 4 KiB read, depth 1, through another node, per second | 2784, 2695, 2731 | 2366, 2867, 2398 |
| 4 KiB read, 8 x 32, through the primary, thousands | 390, 252, 427 | 373, 361, 333 |
| 4 KiB read, 8 x 32, through another node, thousands | 220, 172, 186 | 193, 203, 180 |
| 4 KiB write, depth 1, through the primary, per second | 709, 832, 715 | 711, 824, 843 |
| 4 KiB write, depth 1, through another node, per second | 515, 751, 593 | 606, 805, 859 |
| 4 KiB write, 8 x 32, through the primary, thousands | 41.8, 41.7, 41.6 | 42.8, 35.2, 40.1 |
| 4 KiB write, 8 x 32, through another node, thousands | 19.0, 11.9, 12.0 | 11.8, 13.4, 13.8 |

The medians of large messages between nodes rose by about 20%, those of depth-1 reads fell by 12 to 17%, and every pair
of ranges overlaps. Decoding still copies each body to the heap before Jackson copies it again.

The last two rows first looked like a threefold cost of forwarding. With the order swapped (shared machine, load 40),
the other node gave 15,700/s and then the primary 5,300/s: whichever runs first is faster. The likely cause is that
writes are held back while checkpoints catch up, with six copies on one disk. That was not confirmed.

Jackson has since been replaced: see [the write path](write-path.md).

## A defect in Netty

The test of NBD's DISC lost half of a 32 MiB reply. Netty 4.2.21 deletes a socket from the epoll set when it waits for
no event, as a half-closed one does, but still calls `EPOLL_CTL_MOD` later. `PersistentEpollHandler` keeps the socket in
the set. NIO was rejected: it does not notice that a client has gone while reading is paused.
