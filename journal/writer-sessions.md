# Writer sessions in the gateway

## Problem

A delayed write must never overwrite a newer one, although gateways resend, clients reconnect through other nodes, and
one client may use several connections.

## Decisions

- **Whose first write may fence.** A connection attaches, another gateway writes, and then the connection's first write
  arrives. It may be a new writer, or the old request of a client that has moved on. [Log order](#late-writes) decides.
- **A stale cached session.** An attach reply that names another session does not prove a fence, since it may predate
  the gateway's own session. The gateway first attached a second time to find out; it now compares log indexes.
- **Errors are reported late.** After `NO_SPACE` a delayed copy of the write could still succeed, so the client hears of
  the failure only after a new session has fenced the old one. Earlier writes are awaited first; otherwise their resent
  copies would see that fence and report a committed write as failed.
- **Input that ends without DISC is discarded.** Requests that were still waiting for memory would otherwise run after
  the client had resent and overwritten them.
- **Memory.** With one shared limit, a few deep queues to a stalled group would stop the shard's other clients. Part of
  the limit is therefore open only to connections that hold nothing, and the rest is [shared by group](write-path.md).

## Late writes

| Option | Result |
|---|---|
| A first write may fence if it has waited under 3 s since the gateway read it | A write in the socket of a frozen node looked new |
| The same, with a detector that dates input from the start of a pause | Released. A pause of 1.2 s passed it. The timer was not even consulted when the other gateway's session predated the attach, because the compare-and-set then succeeded |
| Reject if another *session opened* after the attach | Misses that same case: the session is older, its writes are newer |
| **Reject if another gateway *wrote* after the attach** | Chosen. It removes the timer, the detector and the second attach |

An attachment carries the committed log index. Each disk records its gateway, the index of its last write, and that of the
last write through any other gateway, which keeps an old connection out after its gateway has regained the role. Write
entries are unchanged. Opening a session counts as a write, or an abandoned connection could fence a live one between its
open and its first write.

The wrong guess was that refusing a deliberate first write of an older connection is too high a price. It is a real cost,
and also falls on a client whose own unanswered write commits just after it has reconnected elsewhere. So that connection
closes without an error reply: QEMU hands `ESHUTDOWN` to its guest, but resends after a disconnection.

The simulator had missed the fault because its client always closed a handle that it left. It now keeps some open and
delivers a write through them up to 20 s after it has written elsewhere. On the old code 7 of the first 10 seeds failed.

### On one gateway

A write that waited for memory, in the parser's buffer or the socket, applied after a newer connection's write.

| Option | Why not |
|---|---|
| A newer connection's write fences the older ones | Breaks multi-connection clients |
| Close an older connection whose waiting write overlaps a newer one | Concurrent overlapping writes are legal, and it needs a record of ranges |
| Wait until the older sockets are empty | A busy connection's never is |
| **Wait until they are empty, or 16 MiB past what `FIONREAD` showed at the attach** | Chosen. A client that opens all its connections first never waits |

A client that died in the middle of a payload would block its successor for good, so it is closed after 5 s without
progress. That timeout chooses between two safe outcomes.

## Fuzzing

50,000 seeds for each of five mutation tests (NBD options and requests; node handshakes, frames and messages), with a
256 MiB heap, found nothing. The message test uses one test record, not the production message types.
