# One hold record for each backup

## Problem

Every custody report listed the sender's kept, held, used, damaged and deleting backups, its holds for all copies, its refused deletions, and a dry run's
question and answer. Each field had been added for one bug. With 1,000 recovery points, an idle group would have sent about 20 kB every 30 s in each direction
(calculated), and rebuilt the lists on each tick to detect a change. Reports of one log index can also be reordered, which needed a class of its own.

## Holds

| Record | Result |
|---|---|
| A flag and a time; the later change wins | A wrong clock ends a hold |
| A flag and a counter; the higher wins | During a cut, a hold and an unhold on one side beat a later hold on the other |
| A flag and a version vector; a hold wins among concurrent changes | It does not converge. South merges north's hold with its own concurrent unhold, and then takes north's unhold for concurrent with the result |
| **Each region's latest version, and the latest that an unhold has seen** | The merge is a maximum of each field. An unhold ends exactly the holds that its region knew of |

A changed record stays in a logged set until the peer has confirmed it, so a settled group sends nothing. A peer without the backup confirms and forgets the
record. The copy's offer carries it instead, and the copy ends only once its receiver has echoed the newest one.

A hold of one copy is no part of the record. The earlier rule that an original never follows its copy is gone, and so is the one that a copy which was unheld by itself
ignores later holds. Both left a copy unheld after `backup hold` had succeeded.

## Deletions

The plan was a tombstone in the same record. It was rejected: on arrival it must either delete the peer's copy or do nothing. The first lets a job in one region delete
a copy that no job there has confirmed, and the second is no use. It would also have to outlive the backup until the peer confirms it.

A deletion is a decision, not a state to merge. Each region asks the other for a vote, which is logged and lasts 30 s. Before, the promise to refuse new holds was only in
the primary's memory and lapsed during a cut. A hold could then succeed on the last copy, just after the other had been deleted.

The questions travel in fresh custody queries. Message types of their own would have needed a second copy of the forwarding, resending and confirmation of the term.

## Holds with an end

The end is a third field of the record, merged by maximum. A wall-clock time alone would fall to a clock step, so each region also counts the duration on monotonic clocks,
and the hold lasts until both have passed. The record carries the remaining duration, so that a copy made on the last day is not held for the whole period again.

recovery-points.md continues this entry.

## Changes to existing tests

`BackupCopiesTest.delayedReportDoesNotHideDeletionFromHold` now recognizes a deletion by its question, because reports no longer list deletions. Its assertions are unchanged.
