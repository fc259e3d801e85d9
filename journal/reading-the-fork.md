# Reading the fork

## Problem

The runbook found the losing side's work by subtracting the survivor's rows from the backup's. On a PostgreSQL database that both sides had
written, this listed 2,420 rows. Of those, 2,100 were old versions of rows that the survivor had changed. It missed the loser's 5 deletions, and a
stock row that both sides had lowered from 100 to 70. No comparison of two states can do better. Every backup already retained its fork's layer, to
compute `differing_bytes`, but nothing could read it.

## Naming it

| Option | Cost |
|---|---|
| A `fork` flag beside each backup ID | A new field in eight records, three of them stored. An export's manifest would have the backup's ID, so a resumed export could mistake one for the other |
| A second stored backup for each split | Twice the labels and limits, and an operator could delete one half |
| **A derived ID, `ID-fork`, resolved at each use** | One lookup. Attachments, downloads, clones and restores need no change. Pins and clones must count for the owning backup |

## The copy without a fork

A copy's `forkLayerId` is not always the fork. If the survivor has dropped the fork, it is the copy's base, which is the survivor's own later state.
Serving it would have listed the survivor's work as the loser's. So the label has a `fork` field, with the spec at the fork, which is set only where the
layer is known to be the fork. The planted bug `copy-base-served-as-fork` is the version without that distinction.

Such a copy gets the fork as a second delta, from the backup to the fork, whose size is at most `diverged_bytes`. Sending the fork first would give
every listed copy a fork, but would delay the second copy of the only data that cannot be recomputed. The price of the chosen order is that the fork is
then a child of the backup in the layer tree. A copy sent back from there lists the whole disks as changed until its own fork arrives.

Earlier releases stored no spec for the fork. The first idea was to infer it at each read. That is unsafe: the inference uses the request table, which
ages, so a fork could vanish under a running restore. The primary now logs the inference once. For the same reason, a replayed seal of an earlier
release records no fork, or replicas with different checkpoints would disagree.

## The survivor

A pin of `group verify` holds the last acknowledged snapshot, which during a resync is the fork itself, and it ends after an idle minute.
`backup run` therefore creates recovery points that stay in their region and expire by themselves.

## The examples

Each dumps three databases as rows of table, key and content, and one SQL file compares them. A row is a conflict if the survivor's differs from the fork's,
not from the backup's: the second test would hide the stock row.

`debugfs -R 'rdump /db/. files'` extracts nothing, prints nothing and exits with 0. The first version relied on it.

## Measurements

Six nodes and the client shared one busy machine. `backup run` with the SQLite example took 25.0, 27.3 and 22.6 s for 600 backups of 16 MiB disks, and listed
exactly the 30,000 inserted rows each time. `backup create` for those 600 groups took 1.3 s in one run. All 600 forks were in both regions.

## Changes to existing tests

| Test | Change | Reason |
|---|---|---|
| `IdleCopyTest` | Ignores the fork's chunks | That second delta always starts at address 0 |
| `BackupCopiesTest.omitsNoChangeInCopyWithoutFork` | Drops the fork's chunks | The copy would otherwise get its fork |
| `BackupUseIT` | Both bounds on the link's bytes rise by 1 MiB, and the fork's content is checked | The fork's delta has 1 MiB |
| `OperationsSimulation` | Also creates points and restores forks | Its seeds therefore give other histories |

The first oracle for forks expected the common ancestor of both sides even after an unmirrored restore just before the takeover. That was wrong, and it now skips such splits.
