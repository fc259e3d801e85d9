# One full node

## Problem

A primary accepted block data only if it fitted on every in-sync member, and a full member stayed in the set. One full volume
of the standby's three therefore stopped the mirror and ended enforcement: a takeover lacked 75 s of acknowledged writes. In
the active region the same volume gave `ENOSPC`. No simulation had a full volume, and the directed tests asserted the refusal.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Keep enforcing while the standby is full | The promise holds, but one standby node stops production |
| The full node stops answering, as after a slow sync | All its groups lose a copy, idle ones too, and it cannot serve as the second member |
| Remove a member below a fixed threshold | The same loss of copies. A threshold of 0 misses a node with 900 KiB that refuses every 1 MiB write |
| **Remove a member that has caused a refusal for 1 s** | Only groups that store data lose a copy, and no threshold has to match the write size |

The removal and a full primary's handover are the ordinary transitions. What had to change is the meaning of a group's space:
it is now that of the second-roomiest member. The standby reports this, so enforcement does not lapse during that second, and
the resync's space check uses it, or a nearly full node would refuse a resync that a wholly full one allows.

## Rejoining

A removed follower is caught up, so it would be readmitted at once. It now needs 32 MiB, the largest write. The margin falls to
half of the group's own space, because otherwise a restarted node could never rejoin in a region that is short everywhere.

A rebuild keeps the old copy until the image is complete, which a node that is more than half filled by that copy can never
do. The primary therefore asks it to discard the copy, after 30 s of waiting and only while two intact members run and no boot
of that node is in the set or a proposal. The follower complies only if the image then fits: an outdated copy is still worth
something after a double failure, and allows repair from the log. The Spin model has this step, and finds a lost entry when
a member may discard.

The controller used to call a node full below 5% of free space. A volume under 32 GiB reserves 12.5%, so it refused all data
while it still counted as a good target. The 5% are now counted beyond the reserve.

## Cost

After a removal, a second node failure stops the group's reads and commands too, as with two dead nodes. Before, only its
writes failed.
