package dev.custody.storage.engine;

import dev.custody.storage.GroupStore;
import dev.custody.storage.log.EntryCache;
import dev.custody.storage.log.WriteAheadLog;
import java.util.function.Function;

/** What a shard provides to each of its groups. */
record ShardServices(
        WriteAheadLog writeAheadLog,
        EntryCache entryCache,
        Checkpointer checkpointer,
        DamageReporter damageReporter,
        Function<GroupImage, GroupStore> installer) {}
