package dev.custody.api.model;

import org.jspecify.annotations.Nullable;

/**
 * The digest of the requested range up to {@code endOffset}, which stops short after about 32 MiB of data.
 *
 * @param sha256 null if a block of the range is damaged, and no other replica can supply it
 */
public record RangeDigest(@Nullable String sha256, long endOffset, long dataBytes) {}
