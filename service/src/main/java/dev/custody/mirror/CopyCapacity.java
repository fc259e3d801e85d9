package dev.custody.mirror;

import dev.custody.model.Wire;

/**
 * What a region could accept of a backup's copy now.
 *
 * @param maxSpecBytes the largest spec that its limits allow; negative if they allow no further backup
 */
public record CopyCapacity(
        @Wire(1) long availableBytes, @Wire(2) long maxSpecBytes) {}
