package dev.custody.api.model;

import org.jspecify.annotations.Nullable;

/**
 * The digest of the requested range up to {@code endOffset}, which stops short after about 32 MiB of data.
 *
 * @param sha256 null if a block of the range is damaged, and no other replica can supply it
 * @param replicaId changes when the replica is rebuilt or reseeded, or a disk is removed; null from a release before 0.5.0
 */
public record RangeDigest(
        @Nullable String sha256,
        long endOffset,
        long dataBytes,
        @Nullable String replicaId) {
    public RangeDigest(@Nullable String sha256, long endOffset, long dataBytes) {
        this(sha256, endOffset, dataBytes, null);
    }
}
