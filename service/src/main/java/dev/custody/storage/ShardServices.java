package dev.custody.storage;

/** What a shard provides to each of its groups. */
record ShardServices(
        WriteAheadLog writeAheadLog, EntryCache entryCache, Checkpointer checkpointer, DamageReporter damageReporter) {}
