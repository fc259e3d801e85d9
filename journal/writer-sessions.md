# Writer sessions in the gateway

## Problem

A delayed write must never overwrite a newer one, although gateways resend, clients reconnect through other nodes, and
one client may use several connections.

## Decisions

- **Whose first write may fence.** A connection attaches, another gateway opens a session, and then the connection's
  first write arrives. It may be a new writer, or the old request of a client that has moved on. Always refusing fails a
  user who opens two connections and writes through each in turn; always retrying the compare-and-set can overwrite
  newer data. The gateway retries once, only while the connection is open and the write has waited under 3 s. The first
  version counted from when the gateway read the write, so a write that lay in the socket of a frozen node, whose client
  host had died without a FIN, looked new. `PauseDetector` now dates input read within 3 s of a pause from the pause's
  start. Ordering sessions by attach time would also have closed this, but refuses an older connection's deliberate
  first write. What remains is a live client that leaves a write outstanding on an open connection, which is a
  concurrent write on any disk.
- **A stale cached session.** An attach reply that names another session does not prove a fence, since it may predate
  the gateway's own session. The gateway attaches again, and only the second reply counts.
- **Errors are reported late.** After `NO_SPACE` a delayed copy of the write could still succeed, so the client hears of
  the failure only after a new session has fenced the old one. Earlier writes are awaited first; otherwise their resent
  copies would see that fence and report a committed write as failed.
- **Input that ends without DISC is discarded.** Requests that were still waiting for memory would otherwise run after
  the client had resent and overwritten them.
- **Memory.** With one shared limit, a few deep queues to a stalled group would stop the shard's other clients. Part of
  the limit is therefore open only to connections that hold nothing, and the rest is [shared by group](write-path.md).

## Fuzzing

50,000 seeds for each of five mutation tests (NBD options and requests; node handshakes, frames and messages), with a
256 MiB heap, found nothing. The message test uses one test record, not the production message types.
