# Deleting backups and groups

## One of two copies

A client that says "the other region keeps its copy" knows that only for the past. Asking the peer just before the deletion is not
enough: two regions that ask at once each hear yes. So a region first withdraws the backup from its own reports, and then asks.

The first design logged that withdrawal. It need not be logged: the peer's answer comes under a confirmed term, and a deposed primary
cannot commit its deletion. A list on the primary is enough, and a crash leaves nothing to clean up. Both requests can be refused. A
tie-break would save one retry in a rare case, and was left out.

## What a restore's backup is compared with

It was compared with the standby's snapshot, so on a mirrored group it showed 0 B although it was the only copy. It is now compared
with the restored layer. The command carries that choice, because replicas replay old entries from different checkpoints and must
retain the same layers. An old backup does not record what replaced it, so it is compared with empty disks.

## Space after a deletion

With one empty backup, 300 MiB written later stayed after the group's deletion. The layers were right. But only the root layer is
folded, and compaction weighs runs by their bytes, of which an erasure has 16. Counting zeroed blocks as bytes would rewrite a whole
layer after each `fstrim` of a thin disk. A run is instead rewritten when its neighbours' summaries prove that over half of it is hidden.

## The final state

It is kept in the active region alone. There it is the head layer, and costs one label. The standby may lack the last writes, so
a backup there would need a delta before the deletion. `backup copy` makes one on request.
