package dev.custody.mirror;

import dev.custody.model.Wire;
import java.util.List;

/**
 * What a region could accept of a backup's copy now.
 *
 * @param maxSpecBytes the largest spec that its limits allow; negative if they allow no further backup
 * @param nodeNames the in-sync members, whose volumes would store the copy
 */
public record CopyCapacity(
        @Wire(1) long availableBytes,
        @Wire(2) long maxSpecBytes,
        @Wire(3) List<String> nodeNames) {}
