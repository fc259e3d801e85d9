package dev.custody.storage;

import dev.custody.model.BlockBatch;
import dev.custody.model.Wire;
import org.jspecify.annotations.Nullable;

/**
 * One record of a group's log. Indexes start at 1.
 *
 * @param command opaque to storage and replication; empty for an entry that only marks the start of a term
 * @param isBulk whether the blocks belong to a large copy, and will be neither read nor overwritten soon. It affects only
 *     where a replica stores them.
 */
public record LogEntry(
        @Wire(1) long term,
        @Wire(2) long index,
        @Wire(3) byte[] command,
        @Wire(4) @Nullable BlockBatch blocks,
        @Wire(5) boolean isBulk) {
    public LogEntry(long term, long index, byte[] command, @Nullable BlockBatch blocks) {
        this(term, index, command, blocks, false);
    }
}
