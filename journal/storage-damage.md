# Damaged blocks: copy them unchanged, repair them in place

## Problem

A flush, compaction or fold can meet a block that fails its checksum. Throwing would halt the node at every restart,
skipping the block would expose older data, and recomputing its checksum would make the damage invisible. A repair has a
second difficulty: one stored block can be visible in many layers, and replicas lay out their data differently.

## Options

These were compared by reasoning, not measured.

| Option | Objection |
|---|---|
| Rebuild the replica for any damage | copies terabytes for one bit |
| Write the repaired block as a new source of the layer that was read | other layers that share the block stay damaged, and the write would appear in `listChanges` |
| A marker extent for lost blocks | a third kind of extent in every format and merge |
| **Copy the block with its original checksum; overwrite it in place** | chosen |

## Why it is right

Background work copies a block and its recorded checksum as they are, so the copy fails verification exactly as the
original did. It reports the addresses, and the event loop reads them in each layer to name the damage for the listener.

A repair writes a block only where the recorded checksum matches it. That restores what the location always should have
held, so it is right for every layer that shares it, and data from a replica in another state is refused (except with the
2^-32 probability of a CRC32C collision). A fold cannot race with it, since a fold writes only base blocks that no layer
reads. A concurrent flush may copy the block before the repair; the damage is then reported again and repaired again.

When the checksum or an index is what is damaged, nothing can validate a repair, so its range is copied again: see range-repair.md.

## Wrong first attempts

- `repairBlocks` first returned whether the blocks it was given were readable. A flipped bit that turns a hole's entry
  into a data entry has no block at the peer, so that repair would have succeeded forever. It now verifies the whole range.
- Background work first asked for a scrub of the group to locate the damage, which at the scrub's rate takes a day per TB.

## Not solved

Damage to the manifest or to a record header in the shared log costs the whole shard, because it is unknown which groups
lost records. The node sets it aside and is rebuilt: see disk-faults.md.
