package dev.custody.api.model;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/groups/{name}/pins}. The response is a {@link PinnedSnapshot}.
 *
 * @param snapshot null for the standby's snapshot, as far as this region knows it
 */
public record PinRequest(@Nullable UUID snapshot) {}
