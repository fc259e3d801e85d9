# An active region from old media accepted its former clients

- **Symptom.** All of an active region's disks were rolled back. Its clients reconnected, with or without `@EPOCH`, and wrote from caches that held lost writes.
- **Cause.** The region served writes before it heard from its peer, and the peer's finding only affected a later takeover. The peer also compared log
  lengths, so it missed a log that had grown back.

| Option | Result |
|---|---|
| Refuse writes after every restart of all replicas, until a clear | The only complete rule. It must cover `@EPOCH` too, so a power failure would stop every server until an operator acts |
| Refuse `GROUP/DISK` after such a restart until the peer has answered | Tried. A plain restart during a cut then gives clients `EPERM`, which failed 8 of 534 simulator tests, and servers on `@EPOCH` gain nothing |
| Compare inode numbers or change times of the data directory | Not built. It misses a volume snapshot, and fires when data moves to new disks |
| Answer an attach only once the peer has logged it | Costs a round trip, and misses a client that attached before the media were copied |
| Tell the peer where the log resumed, and wait for its answer | Chosen |

The placement already records each log comparison. A region's record now carries the latest one's term and index, and the peer finds a rollback if it
knew a later index under another such term. Its own record echoes the term that it has checked, so the wait survives a change of primary and needs no state of its own.
A rollback under custody raises the recovery term, which fences connections, restarts managed servers and refuses all others until `attachment clear`.

**Limit.** If the peer knows no later entry, both regions hold the same bytes as after a power failure at the moment of the copy. If the peer is unreachable,
the region alone does. It then serves writes, because a lost standby must not stop production, and fences every client when the peer answers.

## A region recovery forgot a recovery with data loss

The recovery term was only in the placement, so `region recover` from an older configuration ended the refusal with no clear. Each primary now logs it.

`StaleClientsTest` has a case for each.
