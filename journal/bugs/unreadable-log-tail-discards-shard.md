# An unreadable sector of the log discarded the whole shard

Found by a model tester of 0.4.0, with `unreadable_log_tail_discards_shard`. After a power loss with a bad sector after the last record, all three nodes renamed the shard, and the group had no copy.

**Cause.** `SegmentRecovery` read the whole file at once, and any failure counted as damage of the log's structure.

**Fix.** The start reads page by page, and repeats failed reads for 10 s. Records have no space between them, so readable bytes without a stamp prove the end of the log: the script passes unchanged, with no recovery. Otherwise there is a gap (`LogReplay`). A group continues after it only with its next entry of the same term; any other is incomplete until it catches up. The start writes a manifest at once, because a later replay could read more, and would then conflict with new entries. The segments are kept, and each start reads them again. A group with fewer than two complete copies waits for `group recover`; meanwhile its replicas fill each other's gaps (`GapFiller`), and `status` leaves the newest copy out of `--lost`.

Wrong guess: an entry with a readable header and an unreadable body could stay in its log. With three such replicas no one could apply it, and no recovery applied.

**Test.** `ReadErrorTest`, `RepairTest.groupWaitsForRecoveryIfNoReplicaCanReadEndOfLog`, `replicasFillEachOthersGapsBeforeRecovery` and `replicaThatCannotReadEndOfLogCatchesUp`.

**Cost.** A start with an unreadable log sector takes 10 s longer. Idle groups of the shard become incomplete too. The manifest gets the field `gap` whatever the feature level; it never leaves the node, and 0.4.0 would have discarded that shard.
