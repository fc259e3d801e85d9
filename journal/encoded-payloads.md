# Replicas that decode for themselves

## Problem

The standby's primary decoded each chunk, and its followers fetched the result. A database's changes then crossed the link at a quarter of their size, and the
region's network at twice their size. The busiest replica's network sets the last group's time on separate machines.

## Options

| Followers fetch | Network for each changed byte of PostgreSQL: the primary sends; a follower receives | Base reads and decodings |
|---|---|---|
| The blocks, in a chain (before) | 1; 1 | 1 |
| The encoding | 0.5; 0.25 | 3 |
| **The blocks while their window has room, and otherwise the encoding** | Between those, as the network allows | 1 to 3 |

The third needs no setting and no new measurement. A slow decoder or disk empties the network's queue, so the follower returns to the blocks by itself.

A follower does not wait until it has applied the chunks to which an encoding refers. Those were committed a round trip of the link earlier, and a
failed decoding only costs a second fetch. The encoding's checksums decide, as they do on the primary.

## Measured

`slow_node_postgres` has 700 MB, and one losing node at 400 Mb/s, which needs 14 s for the blocks. Both ways ran at once in one build, on 8 vCPUs each, and were verified.

| Followers fetch | Last group, s | Stand-down, s | Losing region's CPU-s |
|---|---|---|---|
| Always the blocks, in a chain | 17.2, 14.4, 13.3 | 3.1, 2.6, 2.6 | 72, 55, 50 |
| Either (chosen) | 13.0, 9.2, 11.1 | 6.4, 3.4, 3.3 | 58, 47, 52 |

The encodings alone need 3.5 s of that node, so the cores are the limit now. **The stand-down is slower,** probably because more branch data moves beside it.
Always fetching the encoding was not timed, and neither was the choice on a fast network or a cold disk.

## What failed

- **Chunks of half the window, as for blocks.** An encoding of 4 KiB proves a quarter of the window that its blocks would, so chunks stayed at
  [16 KiB](chunk-size-collapse.md). On an overloaded machine, 700 MB took 39 s where plain blocks need 14. The size now counts decoded bytes, and the next run took 8.6 s.
- **A network that has just become slow still gets one window of blocks,** because the window is that of the fast one. The first simulated test missed this: its
  follower was one of those that always fetch the encoding, so it also passed without the rule.
- Edited pages shrink to a few hundred bytes, which prove nothing. Every fourth of the smallest chunks is therefore fetched as blocks.
