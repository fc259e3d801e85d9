# Leads on storage, damage, repair and replication

A model examined these. The fixes ran in unit and simulator tests only, not on real processes.

| Lead | Result |
|---|---|
| An image replaces the only intact copies of a block, after two rollbacks | Fixed: [image-replaces-only-intact-block](../bugs/image-replaces-only-intact-block.md) |
| An image replaces a block that its receiver cannot read | Fixed: [image-replaces-unread-block](../bugs/image-replaces-unread-block.md) |
| An empty replica is rebuilt during read errors on both others, and then is their source or outlasts them in drains | Fixed: [move-deletes-unread-block](../bugs/move-deletes-unread-block.md), [restart-ends-wait-for-unread-block](../bugs/restart-ends-wait-for-unread-block.md) |
| A loss that was recorded while the peers received images keeps their refusals | Fixed: [image-replaces-only-intact-block](../bugs/image-replaces-only-intact-block.md) |
| A reseed hides a lost block that a restore in place left unchanged | Fixed: [reseed-hides-lost-block](../bugs/reseed-hides-lost-block.md), also for a block that the restore changed |
| Two rolled-back followers outvote a damaged primary, and `status` names nothing | Fixed: [rolled-back-disks-outvote-damaged-copy](../bugs/rolled-back-disks-outvote-damaged-copy.md) |
| A group whose log records are all unreadable at a start is never looked for again | Fixed: [gap-hides-new-group](../bugs/gap-hides-new-group.md) |
| Both manifests are unreadable at a start on all replicas | Fixed: [unreadable-manifests-set-shard-aside](../bugs/unreadable-manifests-set-shard-aside.md) |
| An image of ranges truncates the log, and leaves the copy complete | Fixed: [shortened-copy-counts-as-complete](../bugs/shortened-copy-counts-as-complete.md) |
| An entry node that becomes the primary keeps a released chunk in its cache | Fixed: [new-primary-serves-released-payload](../bugs/new-primary-serves-released-payload.md) |
| The simulator misses a skipped sync of a bulk file, and a chunk staged across a gap | Fixed: [simulator-missed-two-planted-bugs](../bugs/simulator-missed-two-planted-bugs.md) |
| A paced rebuild delays writes and commands after a write of 32 MiB | Open, after a failed attempt: [paced-write-delays-commands](../bugs/paced-write-delays-commands.md), `CopyPacerTest` |
| A purge after `group verify` frees nothing for 60 s | Open, with no new attempt: [purge-after-verify](../bugs/purge-after-verify.md), `ReplicaVerificationTest` |
| `LogComparison` confirms the end of a forgotten group's log although it has a gap | Fixed: [forgotten-group-skips-unread-log](../bugs/forgotten-group-skips-unread-log.md) |
| After `group rebuild` of two nodes, the source fails, and a marked replica is copied as intact | Fixed: [named-replica-copied-as-intact](../bugs/named-replica-copied-as-intact.md) |
| Retained log in bulk files refuses a resync | Fixed: [retained-bulk-files-refuse-resync](../bugs/retained-bulk-files-refuse-resync.md) |
| One failed `ftruncate` or `pwritev` halts a node | True by reading, and not changed. The halt loses nothing |
| `CreditPool.grantWaiters` is quadratic in waiting small reads | True by reading, and not changed. It costs CPU time, at most one pass in each task of the loop. Not measured |
| A standby accepts state beyond its heap limit | Bounded earlier, except during a cut: [state-limit-ignores-followers](../bugs/state-limit-ignores-followers.md). Not run again |
| `LogReplay` ends a gap that hid a replica's state record | Refuted by reading. The placement restores the term, reads find damage again, a kept copy logs no next entry, and an older `complete` describes a valid prefix |
| A cancelled incremental copy paces the next rebuild | Refuted by reading: only a copy that has sent its last chunk does, and a cancelled one sends none |
| The rewrite of a bulk file's placeholder meets a bad sector | Refuted by reading: it writes whole pages from memory |
| A base block without a second checksum is served stale after a lost overwrite | Refuted by reading for overwrites since 0.3.0, which write one unless the block is already damaged. Nothing local can show an earlier loss; `group verify` compares the replicas |
| Two disks from before a group was created count as wiped, so the third needs `--accept-data-loss` | By reading, intended: they look like wiped disks, and nothing is lost |
| After `group rebuild`, a source that has not applied the entry causes a second copy | Not examined. It would cost one more copy |
| A bad sector in a spare log segment halts the node | Fixed earlier: `PageAppender`, `ReadErrorTest.appendReplacesUnreadablePageOfLog` |
| An archive stores zeroes after a read error, or is extended in a bad page | Fixed earlier: [read-errors-destroy-blocks](../bugs/read-errors-destroy-blocks.md), and two cases of `ReadErrorTest` |
| A rewrite turns a read error into damage | Fixed earlier: [read-errors-destroy-blocks](../bugs/read-errors-destroy-blocks.md) |
| `GarbageFiles` truncates inside a page | Fixed earlier, by reading: the size is aligned |
| `BulkWriter` writes an entry with a placeholder again | Fixed earlier, by reading: it skips those |
| The page bitmaps of thin disks exhaust the heap | Fixed earlier: [thin-disks-exhaust-heap](../bugs/thin-disks-exhaust-heap.md) |
| One `EIO` of `unlink` or `rename` halts a node | Fixed earlier, by reading: both are retried for 5 s |
| A volume that fills suddenly halts its node | Fixed earlier: [sudden-full-volume-halts-node](../bugs/sudden-full-volume-halts-node.md) |
| The log that is retained for an absent, full, excluded or moving replica counts as used space | Fixed earlier: [retained-log-starves-groups](../bugs/retained-log-starves-groups.md) |
| A drain or a balancer move never ends under writes | Fixed earlier, as moves use the same images: [rebuild-never-ends](../bugs/rebuild-never-ends.md). Not run for a move |
| `group rebuild` of one node while another is down stops the group | Fixed earlier: [rebuild-of-two-stops-group](../bugs/rebuild-of-two-stops-group.md) |
| One of 34 restarts with two rolled-back disks served no read | Not examined. It is a row of the known issues |
| Repairs during a failing-disk exclusion, a drain, a disk removal, a `from:` copy or `group recover`; volumes of 32 GiB or more; another program that takes the reserve; 32,768 NBD connections | Not examined |
