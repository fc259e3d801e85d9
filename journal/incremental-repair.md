# Repairing a replica by its changes

## The problem

Three runs on 0.3.0 showed that repair could not work at 94 TB a node:

- A rebuild started again from its first block after any interruption. For a group of 192 MiB, 384 MiB arrived and it was not rebuilt.
- 4.4 GiB of overwrites of the same 8 MiB, missed by one replica, cost a copy of the whole group.
- A joiner replayed every write, so at 8 MB/s it never caught a writer at 12 MB/s.

## Options

Only the last was built. The others were rejected by reading the code, not by measurement.

| Option | Why not, or why |
|---|---|
| A logged pin that freezes every layer, as a backup does | This was the plan. A group with one replica left cannot commit the pin, and it needs repair most. The pin comes after the absent replica's last entry, so the log between them must be kept while later log is discarded, and the log is contiguous. It also keeps trimmed and purged data, and turns each fold into a copy-out |
| Compare checksums of ranges | It reads both replicas in full, and a checksum does not identify a version here |
| A dirty bitmap on the heap | A million scattered writes over 20 TB either take much heap or coarsen to many times the changed bytes |
| Read each chunk at the present index, and repeat | No fold would pause, but the last round still needs a frozen export, so there would be two mechanisms |
| **Every member records changed addresses** | The memtables already are that set. A checkpoint writes them once more, as zero extents of 16 bytes each. A write costs nothing, no data is retained, and no commit is needed |

## The design

The receiver describes what it holds as a *basis*: a log position, its layer IDs, and for each address range the index up to which
it is current. An outdated replica is a basis with one range, and an interrupted rebuild one whose ranges end early. So resuming,
returning and repeated deltas are one export with a different basis, and a full copy is the export without one.

- **Addresses before layers.** The old export sent one layer after another. A position of (layer, address) means nothing once that layer
  is merged, which happens every 5 s. The export now sends a stripe of all layers at a time.
- **Seals and restores write nothing,** so addresses alone are not enough. Each present layer names its nearest ancestor in the basis. A full
  ancestry would grow by 17,000 layers a day, but most layers are children of the previous one, and only the others are stored.
- **A restarted replica is older than it looks.** It returns at its last checkpoint, which can be before the tracking began. It first applies
  the part of its own log that the primary's terms prove committed.
- **Undo runs forbid the obvious overlay.** Sending every layer's block at each changed address is wrong: if the receiver has folded under
  a backup, its root physically holds a later layer. Only layers that can have been written are sent.
- **The old and the new replica share the base.** The new one folds only once it is the sole holder of those files. Waiting for the old one's
  folds to end instead could take hours.
- **Deltas alone do not converge.** Each round leaves some seconds of log, so a writer that is faster than the path causes rounds
  without end. A round is repeated only if it has halved the log. Then commits are limited to half of the joiner's rate.

## Results

Measured once each, on a local cluster of 3+3 nodes that shared its machine with other work.

| Run | 0.3.0 | Now |
|---|---|---|
| 192 MiB at 8 MB/s; a restart after each 40% | Not rebuilt after 384 MiB | 203 MiB, 32 s |
| The same with pauses of 4 s | The same | 201 MiB, 28 s |
| 4.4 GiB missed over 8 MiB of a 256 MiB group | 256 MiB | 8 MiB |
| 256 MiB at 8 MB/s under writes at 12 MB/s | Not in sync after 150 s | In sync within 34 s, after 2 copies |

`model/repair.pml` has no violation in 782,725 states, and a counterexample without each of its 9 rules. It was written after the code.

## Wrong guesses

- The tracked addresses first shared the checkpoint's index file. That kept large files alive, and made a lost file look like damage to
  blocks. They now have their own file, whose loss only costs a full copy.
- A file leak in the random test was the fixture's: it kept the time of the last bulk transfer from another boot's clock, so rewrites waited forever.
- Two of 13 planted bugs were missed at first. The test of a slow joiner converged through deltas and never needed the pacing, and no random run
  delayed a fold step across an installation. Each now has a directed test.

## What remains

**The source's folds pause during a copy,** as before. A sender could end its export every few minutes, let the planned folds start, and resume. Each
restart resends the changes below the position, so the interval needs a measurement on a large group.

**Only the primary sends.** Every member has the changes, so a follower could export too, but the primary would have to retain the log for it.

**Progress is reported by a serving primary,** so a group that is unavailable until its second copy is complete shows none.
