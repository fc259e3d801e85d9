# Storm data that behaves like a database's changes

## Problem

`--data database` writes new pages that are unrelated to what they replace, mostly into holes. No storm therefore read a base, and none
showed that a transfer can miss its base, or that the encoder limits a fast link.

## The real images

SQLite (inserts and updates), PostgreSQL (20,000 pgbench transactions) and Debian package updates ran on ext4 images. Every third run of 256 changed
blocks was classified by its number of differing 64-byte segments. Sizes are percentages of the changed bytes, with zstd level 1 on 1 MiB chunks. All measured.

| Image | Blocks with under 48 differing segments: share; extent; plain; against the base | Other blocks: plain; against the base | All: plain; against the base | Generated |
|---|---|---|---|---|
| SQLite, 180 MB | 84%; 1.9 blocks; 43; 1.0 | 45; 39 | 43.5; 7.2 | 44.5; 7.4 |
| PostgreSQL, 314 MB | 29%; 2.3 blocks; 35; 1.3 | 40; 32 | 38.4; 23.0 | 41.1; 24.7 |
| Updates, 357 MB | 0.2% | 48; 46 | 47.5; 46.2 | 47.6; 48.2 |
| MariaDB, 248 MB, not modelled | 64%; 5.7 blocks; 47; 2.5 | 35; 29 | 42.3; 11.9 | |

So a database's changes are two populations: edited pages, which cost about 1% against the base, and its log, which the base hardly helps.
One share between them, and one row entropy, reproduce all three images within 8%. `ChangeProfileTest` keeps them within 10%.

## Options

| Option | Verdict |
|---|---|
| Repeat the real images up to the storm's size | Needs gigabytes outside the repository, and references to equal blocks would remove the repeats |
| Write only the changed blocks' old content | Half the memory for SQLite, but the base would then be contiguous on the nodes' disks, and a cold cache would cost too little |
| Seeded pages over a fully written table (chosen) | The verifier still stores no data. The base is 1.43 (PostgreSQL), 1.79 (SQLite) or 0.35 (updates) times the changes |

## What it does not reproduce

- PostgreSQL's log repeats page images, which a larger hash table finds (40 against 32%). The generated log has no repeats, so the profile has 43% edited blocks instead of 29%.
- No edit shifts bytes, as an insertion into an index page does. That favours an encoder that compares aligned segments, so check encoders on real images with `bench delta`.
- A replica's blocks equal its primary's exactly. The real one differed by 1.2% of its bytes.
- The servers' writes during the storm are new pages.

## Warm nodes

A warm-up on the same groups would have made the model depend on two storms. It runs on other groups instead, which stay idle afterwards, and is not verified.
