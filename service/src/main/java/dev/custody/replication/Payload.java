package dev.custody.replication;

import dev.custody.model.BlockBatch;
import dev.custody.runtime.flow.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that reach the replicas before their entry is logged.
 *
 * @param isBulk whether replicas store them in bulk files. Otherwise they hold them in memory, and log them with the entry.
 * @param sharing how exactly these blocks have entered the region, if a follower may already have them
 * @param encoding a smaller form of the blocks, which a follower may fetch instead
 */
public record Payload(
        BlockBatch blocks,
        boolean isBulk,
        TrafficClass trafficClass,
        @Nullable PayloadSharing sharing,
        @Nullable PayloadEncoding encoding) {}
