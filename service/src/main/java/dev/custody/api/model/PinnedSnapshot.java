package dev.custody.api.model;

import dev.custody.model.DiskSpec;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that stays readable until a minute after its last use. {@code snapshot} is null if it is not retained.
 *
 * @param replicas the nodes that hold or should hold the group, whether or not they are in sync
 */
public record PinnedSnapshot(@Nullable UUID snapshot, List<DiskSpec> disks, List<String> replicas) {}
