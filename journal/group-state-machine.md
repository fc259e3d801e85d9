# When a log entry takes effect

## Problem

A primary must decide each command against everything before it in the log, including entries that are not committed:
a write after a proposed seal must fail. But nothing may leave the group before its record is committed, and a replica's
uncommitted tail can be truncated after a failover.

## Options (reasoned, not measured)

1. **Apply on append, hold every output until commit.** One copy of the state. But a truncation must undo layer changes,
   a checkpoint must reconstruct the state at the commit index, a stalled group pins the shared log, and every read waits
   for the writes before it.
2. **Apply on commit, and keep a second copy of the metadata on the primary** (chosen). Truncation undoes nothing,
   a checkpoint can be taken at any moment, and reads need no wait. It costs one more application of each command, without
   its blocks, and a list of uncommitted writes for completing partial blocks.

## Related choices

- **Whole blocks in the log.** With byte ranges in the log, a fold that tears a base block could not be redone from the
  log, and every reader would merge partial blocks. The primary does the read-modify-write instead. A 512-byte write costs
  4 KiB of log, and a read of up to two blocks on the primary.
- **A refused attempt is logged.** The first plan logged only aborts. But the client resends, so a delayed copy of an
  attempt already reported as `peer_unreachable` could have passed its check after the link healed. The cost is about
  300 bytes of state per refused request ID, which is never reclaimed.
- **Group IDs derive from names.** With random IDs, a name created in both regions during a cut needs its own conflict
  procedure. With derived IDs and a constant initial snapshot it is an ordinary split. Deleting and recreating a name will
  need an incarnation number.
- **CBOR records instead of protobuf.** Sealed Java records are encoded directly, so there is no schema and no mapping
  code. Blocks bypass it as one byte string. The price is field names on the wire and in stored state.
- **The survivor's delta starts after the seal**, not during the stop of the servers. Staging earlier would need a second
  way to accept chunks on a region that is still active. It costs the servers' stop time once per managed group.
- **A snapshot whose transfer never began is overtaken.** After a cut, sending the snapshot sealed before the cut and then
  the head would send blocks rewritten since twice. The sender takes a new snapshot and sends one delta across both.

## What the simulator found

- The peer channel used 0 for "due now". Monotonic clocks may be negative, and then the channel never sent again after
  a cut: 6 of the first 100 seeds. `System.nanoTime` is positive on this hardware, so no test on real processes would
  have shown it.
- Seed 2477 stalled after a disk was lost while the in-sync set had two members and the other one restarted. That is the
  designed wait for `group recover --accept-data-loss`, so the expectation was wrong: the simulated operator now runs that
  command, and the checks for lost writes still apply.
- After `resync --reseed` of a standby, the sender still reported `protected` for a round trip, or for a whole cut (2 of
  1,500 seeds). The first fix only made the CLI and the simulated operator wait for the standby's own status, which a review
  called a weaker test and an incomplete fix. Now the reseeded region announces the erasure at its point of no return, and
  seals only after the peer has logged it; the simulator's original condition is back.

## Planted bugs

`scripts/planted-bugs/simulator` holds 14. The default 300 seeds caught 13 at first. A read without a lease was missed,
because the only reader was the writer, which always follows the newest primary. With reads through random nodes, and an
isolated node also losing its catalog half of the time, seeds 2, 72 and 199 caught it.
