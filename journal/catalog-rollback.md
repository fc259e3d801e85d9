# A catalog that went back

## Problem

Model testers of 0.4.0 lost acknowledged writes in five ways with one cause: ZooKeeper went back, and the nodes trusted it over their disks. A copy was
deleted or rebuilt unless the placement showed that it had been passed over. It may go only if the present history provably contains it.

## Options for a history's identity

| Option | Result |
|---|---|
| A random ID in each placement and copy | Not built. Two forks of one placement share it, and it could not be stored until every node is upgraded |
| The primary proves ancestry from its log | Not built. It knows the ends of terms only as far as it retains the log |
| **Random terms, and a complete list of gaps** | Chosen. A comparison already skipped a random number of terms, so the terms outside the gaps name the history. It needs no new field in the placement, and works beside 0.4.0 nodes |

The list had four holes: every first term was 1; the fifth comparison dropped the oldest gap; a rollback dropped the later gaps; and giving up a kept copy jumped
to just above its term, which made its whole history look like an ancestor. Now the first term is random, old gaps are merged, copies store
the gaps, and that jump has a gap. Two histories are confused only if their terms collide, with a chance of about the number of failovers in 16 million.

## Wrong guesses

- Term 1 also meant that no earlier boot could have granted a lease. With a random first term, new groups waited 2 s after a node's start, and seven tests failed.
- The last gap tells the peer where the group resumed, also on 0.4.0 nodes. A gap for skipped terms therefore goes first in the list.
- A merged gap holds real history, unlike the others. After a power loss a current copy's applied position fell into one, so both followers were kept and the group
  stalled, in 4 of 500 seeds of the new scenario. Only the end of the log decides now, and a follower ignores the gaps before the term that it has joined.
- Requiring every former replica's answer made a second recovery wait for the node that the first had given up.

## Tests

`CatalogRollbackScenario` returns the catalog and most disks to old media, with or without a generation or the group, and checks each late node's copy.

## What remains

- A replica that keeps running, cut off, while every ZooKeeper member is started from media in which it is still in sync, can fail over without a comparison.
  Its successor's tail then looks uncommitted. `region recover` has a fence for this, but old media start no generation. This comes from reading.
- `region recover --yes` confirms the recovered list of nodes. A node that no remaining disk names cannot be known, so only `--nodes` makes the groups wait for it.
  Otherwise its copy is kept.
- A replaced region that never reaches the survivor again cannot learn of its replacement.
- `region pair --replace` sees the link of the node that answers, and of the groups' primaries.
