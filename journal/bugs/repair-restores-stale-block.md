# A block repair wrote another version of a block, or never started

**Found by** independent, model-run tests of the code against its dependencies' documentation, and of storage and replication
(rows L1, W9, H2; S1 by reading).

**How it showed.** With blocks that end in their own CRC32C, a repair undid 435 of 2,480 acknowledged writes. A slow read of a damaged
block gave `EIO` although two replicas were intact, and one flipped bit stopped every rebuild of a written group.

**Cause.** A repair took a matching CRC32C for the same version, and wrote a peer's content over the whole range, whatever the peer's
applied index. It named its blocks by a layer ID, and was dropped when that layer was merged away.

**Fix.** Damage carries its file positions. `DiskBlockRepair` finds a current layer that reads them, and tracks writes to it. A reply
counts only from an applied entry of the local log at which the address had the local version (docs/internals/replication.md).

The same mistake was in four more places, found by reading:

- A torn log record over a stale block of a reused segment kept its body's CRC32C, and was recovered with the old block. Entries now
  add a CRC-32 (record type `F`).
- After a failed read, a pooled buffer kept an earlier block, which could pass the checksum. It is now zeroed.
- If a disk lost an overwrite of a base file, the old block passed the new checksum. The spare half of its entry now holds a CRC-32.
  Blocks that earlier releases folded have none until they are written again.
- A hole passed for a block whose CRC32C equals that of zeroes. A data block of zeroes now counts as damage.

Deltas against the base already use zstd's checksum, comparisons compare bytes, and lost blocks are keyed by layer and address.

**Cost.** A second checksum pass over each logged entry, and each block that is folded or read from a base. A repair under writes can wait 0.5 s for a follower to apply. A replica that
trails the layer's last write, or the requester's last restart, supplies no block until it has caught up.

**Tests.** `SimulationTest.repairsExactVersionsUnderWrites` and `ReplicationSimulationTest` (both failed on the old code once their
blocks had equal checksums), `DamageUnderWritesTest`, `EqualChecksumsTest`. The history checker's first disk now has such blocks.
