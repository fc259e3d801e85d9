package dev.custody.transport;

import java.util.UUID;
import java.util.function.Consumer;

/**
 * The region IDs at the two ends of a transport's connections. They are equal for traffic within a region.
 *
 * @param replacementListener learns the ID of the region that {@code remote} has adopted in place of {@code local}
 */
record RegionIds(String local, String remote, Consumer<UUID> replacementListener) {}
