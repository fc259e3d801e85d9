package dev.custody.storage.engine;

import dev.custody.storage.log.EntryCache;
import dev.custody.storage.log.WriteAheadLog;

/** What a shard provides to each of its groups. */
record ShardServices(
        WriteAheadLog writeAheadLog, EntryCache entryCache, Checkpointer checkpointer, DamageReporter damageReporter) {}
