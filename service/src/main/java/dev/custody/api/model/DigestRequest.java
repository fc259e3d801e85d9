package dev.custody.api.model;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/groups/{name}/digest}: a byte range of a disk in a pinned snapshot. {@code offset} is a
 * multiple of 4096. The response is a {@link RangeDigest}.
 *
 * @param node the node whose replica is read; null for the primary
 */
public record DigestRequest(
        UUID snapshot,
        String disk,
        long offset,
        long endOffset,
        @Nullable String node) {}
