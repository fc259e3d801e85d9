package dev.custody.replication;

import dev.custody.model.Wire;
import java.util.List;
import java.util.UUID;

/**
 * Describes blocks that reach the replicas before the primary has logged them.
 *
 * @param payloadId random, and never used for other blocks
 * @param entryNode the replica that receives the blocks from outside the region, and from which the other {@code nodes} get them
 * @param nodes the primary, then the followers
 */
public record PayloadSharing(
        @Wire(1) UUID payloadId,
        @Wire(2) String entryNode,
        @Wire(3) List<String> nodes) {}
