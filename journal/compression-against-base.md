# Compression against the base

[Encoding chunks](chunk-encoding.md) has since replaced this encoder and its rule.

Databases write whole pages and change a few bytes of each. With zstd alone, a resync still sent 38 to 54% of the written blocks,
although the standby held the previous version of nearly every one. `skip_unchanged_blocks` helped only with blocks that were wholly equal.

All figures are measured on one shared 32-core machine, at load averages of 30 to 400. Byte counts are steady; times and CPU are not.
The SQLite and pgbench data are the blocks that those programs wrote through ext4, and the design was tuned on them. The MariaDB data,
from `scripts/generate-database-copies.sh`, was first encoded after the last change.

## The encoding

Frames as a percentage of the blocks, by chunk size, without a cluster:

| Parameters | SQLite, 64 KiB | 256 KiB | 1 MiB | Short pgbench run, 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| No dictionary | 55.9 | 53.0 | 54.2 | 38.6 | 37.8 | 37.4 |
| The base as dictionary, level 1 | 10.5 | 49.8 | 54.1 | 21.6 | 34.0 | 37.3 |
| With long-distance matching | 10.5 | 49.9 | 53.9 | 21.5 | 34.0 | 36.9 |
| **With a hash entry for every 4 bytes** | 10.1 | 9.7 | 9.2 | 21.4 | 21.3 | 21.7 |
| Level 3 | 9.8 | 9.5 | 9.6 | 21.5 | 21.8 | 21.8 |

The plan was a zstd prefix with long-distance matching. zstd-jni offers only a raw dictionary, and with that the matching changed
nothing. A hash table that grows with the chunk recovers the whole gain at level 1.

**CRC32C alone is not enough.** Every block that ends in its own CRC32C has the same CRC32C, so a wrong base of that kind would decode
to a wrong block with a valid checksum. `ChunkCodecTest` builds that case. These frames therefore carry zstd's content checksum too.

## When to use it

Sampling costs little of the gain. Without a cluster, and with 96 KiB chunks, always using the base gave 10.6% and 21.4%. Samples that had to gain
10% gave 10.7% and 22.3%, and 3% gave 10.7% and 21.8%. Skipping up to eight chunks after failed samples added 0.2 at most.

The test for "the link is the limit" mattered more. Link bytes of `bench delta` at 100 Mb/s, one run each:

| The base is used | SQLite | Short pgbench run |
|---|---|---|
| While the link is saturated | 14.9% | 26.3% |
| For 2 s more, doubling | 10.9% | 24.3% |
| **For 4 s more, doubling** | 10.8% | 22.1% |

The first rule defeats itself: the gain ends the saturation, and plain chunks then fill a whole window before it shows again.

## Open

- The coordinator also reports saturation during slow start, and when the whole standby region is slow. The base is then read
  although it cannot shorten the transfer.
- No run had a cold cache or a slow disk, where those reads cost most. `bench delta --cold-cache` measures that.
- A chunk is charged at least an eighth of its size, so where `link_rate` is the limit a smaller one saves bytes but no time.
