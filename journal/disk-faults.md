# Disk faults: what a review and tests on real processes found

## Problem

The store had been tested alone, on an in-memory volume whose writes never fail for lack of space. A review by someone
who had not written it, and the tests in `dev.custody.lab.disks`, asked what a whole node does on a failing disk. The
review found no way to lose an acknowledged write to a single fault. It found one wrong answer and several dead ends.

| Finding | Found by | Fix |
|---|---|---|
| Block status trusted a zeroed page of checksums, so a sparse copy took data for a hole | Review | Allocation queries verify holes, as reads did |
| After a failed sync, recovery synced the same pages again. Linux has marked them clean, so the replica vouched for records that were only in memory | Review | Recovery writes the last batch again |
| `EIO` on a read halted the node, at every scrub of that sector | Review | It is damage, and the repair rewrites the sector |
| A damaged manifest or log header stopped the node until someone wiped it | Known | The shard is renamed and rebuilt |
| One block damaged on all replicas stopped every later rebuild of the group | `FlippedBitIT` | Lost blocks, below |
| Only the primary's space was checked, once a second, without the copy that its checkpoint makes | Review | Below |
| Folds in four shards could each decide that they fit in the same free space | Review | Each batch checks again |
| A fold of overwrites or zeroes waited for as much free space as its input, which a full volume never has | Review | It measures its net growth from the indexes |

Setting a shard aside is safe because it equals a wipe: the empty replicas are incomplete, and a log comparison needs two
complete copies. A newer format version used to throw the same exception as damage, and would have emptied every node of a
downgraded region. It now has its own.

## Lost blocks

`resync --reseed` repairs the live disk, but keeps the damaged block in its backup for good. Each replica failed to fetch
that block and marked itself damaged. The test then wiped one of them: its copy stopped at the same block every 5 s until
the test's 3 minutes ran out. A replica marked damaged also refuses all block repairs.

| Option | Objection |
|---|---|
| Copies always carry damaged blocks, as folds do | A primary with a repairable block could overwrite the only intact copy of it |
| Carry them once every replica is marked damaged | The marks never clear, so the next flipped bit is never repaired |
| **Peers refuse explicitly; a block that all refuse is lost, and only such blocks are carried** | Chosen |

The set is kept in memory. A copy that meets an unknown lost range fails once and starts again, so many scattered ranges
make a rebuild slow until a scrub has found them all.

## A full volume

| Option | Objection |
|---|---|
| Drop a full follower from the in-sync set | Redundancy falls silently, and the other two are about to fill as well |
| Retry a write that fails with `ENOSPC` | It blocks the log of every group in the shard, reads with it, and does not cover ZooKeeper |
| A configured capacity | It does not notice another program on the same file system |
| **Replicas report their space; the primary refuses what does not fit everywhere** | Chosen |

These were compared by reasoning. `FullDiskIT` gives each node a 256 MiB tmpfs, where the fixed backlog limit of 512 MiB
per shard would be meaningless, so the thresholds now scale with the reserve.

The reserve cannot stop another program. For that case the node holds a 32 MiB file and deletes it when the volume fills.
The test takes every free byte of three stopped nodes; they start, elect primaries and export a backup.

## Not solved

- A group's status does not say that its standby is full. It shows a growing lag.
- A write can still meet `ENOSPC` in the 100 ms before the reserve file is deleted. The node then halts once.
- A full node that restarts after missing a write stays out of the in-sync set, and writes continue on two copies.
- A large run of new blocks that does not fit twice is never folded, and the overwrites behind it are not reclaimed.
- An index that is damaged on every replica still prevents a rebuild.

## A shortage that ends by itself

`FullDiskIT` failed once at a load average of 100: with 16 MiB above the reserve, the first write already got `ENOSPC`. By reading,
there are two causes. The estimate for the next checkpoint is four times the log that it has yet to cover, and low headroom
starts a reclaim that copies blocks before it frees their segments. Either can take all the available space for a second, and a
server should not see an error for that. A write now waits for up to 5 s from the start of a shortage. The test is unchanged.
