package dev.custody.api.model;

import dev.custody.model.DiskSpec;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A snapshot that stays readable until a minute after its last use. {@code snapshot} is null if it is not retained. */
public record PinnedSnapshot(@Nullable UUID snapshot, List<DiskSpec> disks) {}
