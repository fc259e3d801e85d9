# Encoding chunks: segments, references and a budget

This replaces the encoder and the rule of [compression against the base](compression-against-base.md). That encoder hashed the whole base for each
chunk, and a lone transfer often missed its base, because the rule waited for refused credit.

The data is the blocks that real programs changed. The design was tuned on SQLite (180 MB) and pgbench (314 MB) on ext4. MariaDB (248 MB, from
`scripts/generate-database-copies.sh`) was first encoded after the codec's last change. All figures are measured on a shared 32-core machine at load averages of
20 to 90, so byte counts are steady and CPU times vary by a quarter.

## The codec

One thread, every third chunk of 1 MiB, the best of three passes. A cell has the frames as a percentage of the blocks, and CPU-seconds per GB.

| Design | SQLite | PostgreSQL |
|---|---|---|
| Only comparing and copying 64-byte segments | 19.8; 0.17 | 76.4; 0.21 |
| zstd level 1 alone | 43.9; 2.7 | 38.4; 2.0 |
| The whole base as dictionary (0.3.0) | 7.3; 5.5 | 23.0; 6.1 |
| XOR with the base | 11.1; 0.7 | 50.6; 1.7 |
| XOR of the differing segments | 11.0; 0.6 | 50.6; 2.0 |
| Runs of differing bytes | 9.1; 0.6 | 29.6; 1.7 |
| Differing 8-byte segments | 9.4; 1.1 | 29.9; 2.2 |
| Differing 64-byte segments | 10.5; 1.0 | 30.2; 1.6 |
| With the replaced segments as dictionary | 7.6; 1.8 | 23.0; 4.1 |
| That with segments of 16 bytes | 7.8; 2.0 | 22.9; 3.9 |
| That with segments of 256 bytes | 7.6; 1.9 | 22.9; 4.6 |
| That at level -1 | 10.1; 1.7 | 34.6; 4.2 |
| That at level 3 | 8.0; 2.6 | 23.0; 5.8 |
| A dictionary only from blocks with an equal segment | 8.7; 1.4 | 23.0; 2.0 |
| That, and from blocks that a probe finds shifted | 8.4; 1.1 | 22.9; 2.2 |
| **No probe, but a hash table four times as large** | 7.6; 1.3 | 23.0; 2.5 |

- Most of PostgreSQL's changes are its log, written over unrelated old content. XOR turns that into noise, and hashing it was half of the time. The receiver
  no longer reads those base blocks either.
- The loss from 7.6 to 8.7 looked like shifted pages, so a probe for them was built. The real cause was that a smaller dictionary got a smaller hash table.
- Reusing zstd contexts gained nothing, so there is no pool.
- The roofline is the comparison plus zstd on the differing bytes: 0.7 and 1.7 CPU-s per GB.

The finished codec with its index and checksums, on all chunks, with a node's JVM options. Both versions ran at the same time, twice:

| | SQLite | PostgreSQL | MariaDB, untuned |
|---|---|---|---|
| Link bytes, 0.3.0; now | 7.8%; 8.2% | 23.5%; 23.6% | 12.2%; 13.6% |
| Encoder, 0.3.0 | 4.1, 4.8 | 5.3, 6.3 | 3.4, 4.4 |
| Encoder now | 1.4, 1.6 | 2.2, 2.7 | 2.2, 2.1 |
| Decoder, 0.3.0; now | 0.6, 0.7; 0.4, 0.5 | 0.7, 0.8; 0.6, 0.7 | 0.5, 0.6; 0.6, 0.6 |

The target was 0.45 of the CPU for 1.1 times the bytes. **MariaDB misses both,** with 0.48 to 0.65 and 1.11.

## When to encode

Guessing whether the link is the limit defeats itself, because a good encoding ends the saturation. The question is now the opposite one: is the
codec proven to be the limit? So an idle link gets encoded chunks too. At 2% of 2 PB a day, that is 1,800 more block reads a second on each of 64 nodes (extrapolated).

`EncodedTransferTest` sends 287 MB over 20 MB/s while the base reads at 4 MB/s. Uncompressed, that takes 14.3 s of simulated time.

| Rule | Slow sender, s | Slow receiver, s |
|---|---|---|
| A budget, unless credit was refused | 71.8 | 71.7 |
| Unless the link has a queue or carries `link_rate`; 0.9 of the highest admitted rate | 71.8 | 39.6 |
| 0.9 of the mean admitted rate, growing by 10% in 100 ms | 21.8 | 20.0 |
| **The rate of completions, with a drain and cubic growth** | 13.7 | 18.2 |

- Refused credit proves nothing: a slow encoder's unspent credit fills the region's window.
- Admissions stop while a window is full, so their rate fell to zero and the budget oscillated.
- **A slow receiver still loses 4 s once,** for the window that was sent before its first receipt. At ten times these rates and bytes, the times were 13.5 and 14.7 s.

Real, cold JVMs then showed two more faults in `bench delta` at 100 Mb/s and 80 ms. A first backlog measured a tiny capacity, and MariaDB sent 27%.
The latency of single chunks now raises the capacity at once, which gave 13.8% twice. SQLite still sent 11.6% in one run, so a first backlog must now last 0.9 s.
SQLite then sent **8.3% in each of 20 verified runs,** or 1.02 times the offline result. Each took about 3 s. No faster link was measured with real nodes.

The old rule fails the simulated slow reads, with 79 and 72 s. Its missed base was not reproduced in the simulator, at 8 to 60 MB/s and up to 10 s, nor
in one run of 0.3.0 with MariaDB at 100 Mb/s. That run sent 13.4%, slightly less than this codec.

## References

| Option | Verdict |
|---|---|
| An index for each transfer | Not built. A node can have dozens of large transfers |
| A table that keeps the newest blocks | Not built. A replica 100 GB after its database would find nothing |
| **One table for each shard, which keeps the lowest hash of each slot, and a comparison of each match's neighbors** | Finds over 98% of a copy that is 100 times the table |
| References to chunks in flight | Not built. Their decoding would wait for commits, out of the order of arrival |

Link bytes of `bench delta` at 200 Mb/s and 80 ms, one verified run each, against the offline result of the old encoder:

| Group | Before | Now | Ratio | Target |
|---|---|---|---|---|
| Seven servers with the same 104 MB of Debian updates, in different layouts | 46.8% | 7.4% | 0.16 | 0.2 |
| PostgreSQL with its streaming replica | 23.5% | 12.7% | 0.54 | 0.55 |

A delta that fits in one window gains nothing, and that can be 160 MB on a fast link. A chunk is still charged an eighth of its size, so
where `link_rate` is the limit, references save more bytes than time.

## Inside the standby

Followers can [decode a chunk themselves](encoded-payloads.md).
