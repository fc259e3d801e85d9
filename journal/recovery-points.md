# Scheduled recovery points

## Problem

A manual point was copied like any backup, so its changes crossed the link twice. Each countdown entry listed every expiring backup, and nothing related a point to the history of the disks.

## Reaching the other region

| Option | Verdict |
|---|---|
| Every point is a snapshot of the chain | A cut of an hour adds 60, and 64 refuse a release. The catch-up would send each overwritten block once per point |
| The sender later promotes a point to a snapshot | It needs the age of the first write after each point, on every replica |
| **The point is a snapshot only while the mirror is current** | One entry and no new message. The label travels with the delta's last chunk |

The sender attaches the label when it starts the delta. Stored in the snapshot, it would have brought a deleted point back with the next reseed.

Other points are copied one at a time, newest first, each against its successor. Oldest first sends every appended block again, which doubles a seeding.
Against the successor, such a block is a zero extent. A test that expected 130 blocks counted 67 for that reason.

## Retention

The first design fixed a point's retention at its creation. After an idle weekend, the first write of an attack would then have expired the last clean point.
Retention now begins with the next point, and a point belongs to each entry whose period ends before that one. No state says which entry is due, so a takeover needs none.

One logged counter of elapsed time replaced the countdowns. Its entry has a constant size and starts all new timers, so a standby needs no clock in a delta's entry.
An idle group still logs it once a day while points remain to expire. Otherwise weekly restarts would keep a 30-day point forever.

## Selection by time

Parent pointers between points break at each expiry, and times cannot tell the sides of a split apart. Each state therefore carries the newest point of each epoch from which it descends.
The simulator found that the standby of an idle group never learned that its snapshot descends from a copied point. An empty delta now tells it.

## Thinning

Freed space appears only after a compaction and a checkpoint, so a loop that thins while space is short removes everything. The allowed count is instead a function of the missing
space: it halves with each 24th of a reserve. Groups that write little are thinned last, because their points free nothing.

A resync counts an upper bound on what thinning frees. The only cheap lower bound, the undo runs less three times the disks, is 0 for a database with a hot set. With it a
resync would stay refused for the 24 hours that a deletion takes. Waiting for the thinning before the point of no return would be exact, and is not built.

## Measurements

Three nodes per region ran on one shared machine of 32 cores, whose load average was 20 to 45 where it was read. Each figure is measured, in one run unless a range is given.

`backup create --all` for 4,000 groups took 1.9 to 2.7 s in four runs. One writer's longest write took 132 to 291 ms, and 27 ms without the command.

With a point every 10 s, 10,000 Zipf-distributed writes sent 16.5 to 16.8 MB, and without points 16.4 to 17.3 MB.

### 1,000 points in one group

The disk had 128 MiB, and 32 random blocks changed between two points, 80% of them in 5% of the disk. The group stored 1.00 times the blocks that its points need.
Restores of the oldest point were writable after 0.5 to 1.3 s, and random writes were no slower than without points.

Reads were the worst gap. The guess was that only old points would suffer. But the points were made at 10 a second, and their copy-outs took two minutes,
during which the live disks lay behind 1,000 runs. The same happens after a restore of an old point. A read searched the index of each run.

| Random reads of 4 KiB | Live disks before the copy-outs, against no points | Oldest point against the newest, 2 min after the last point |
|---|---|---|
| At first | 0.04 to 0.05 | 0.14 |
| A directory of the newest run for each address, in the index cache | 0.21 to 0.37 | 0.45 |
| The directory also keeps the list of sources until the tree changes | 0.79 to 0.92 | 1.34 |

The directory takes 5 KiB of cache for each 4 MiB that is read, so uniform random reads of a disk above about 25 GB gain little. That needs a merged index on disk.
Two minutes after the last point, live reads were at 0.30, 0.68 and 0.67 in the three rows. The copy-outs may not have ended by then.
The last row passed `StoreModelTest` and the simulator with its threshold lowered to one source.

The released code was measured again on two clusters, with three pairs of 2 s each at depth 32, a load average above 50, and all content verified. Live reads against a group without points
were at 0.59 to 0.99 just after the last point, and **0.73 to 0.97** a minute later (median 0.89, for a target of 0.9). The oldest point was at 1.19 to 1.48 of the newest.
After a restore of the oldest point, on one cluster, live reads were at 0.89, 1.13 and 1.28.

### Heap

A node of 64 holds 188 of 4,000 groups, so each node here held 188 groups with 200 points each.

| Live heap added on one node | Running | After a restart |
|---|---|---|
| Manual points, with their requests and jobs | 155 MiB | 196 MiB |
| Scheduled points, a compressed state, and labels that share their strings | 83 MiB | 82 MiB |

Byte arrays took 72 MiB in the first run: the store keeps each group's encoded state, and after a restart the loaded one too. The three changes were not measured separately.
The second row used a build that allows a point every 500 ms. With 200 manual points in each group, an idle node used 0.35 cores, against 0.16, probably because each tick walks all labels.
