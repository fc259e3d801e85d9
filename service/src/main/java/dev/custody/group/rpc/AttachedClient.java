package dev.custody.group.rpc;

import dev.custody.model.Wire;
import org.jspecify.annotations.Nullable;

/**
 * An NBD connection that is attached to a disk, or waits for its attach.
 *
 * @param epoch that of {@code GROUP/DISK@EPOCH}, or null
 * @param backupId null for a live disk
 * @param managed whether the export name identifies an instance of a managed server
 */
public record AttachedClient(
        @Wire(1) String groupName,
        @Wire(2) String diskName,
        @Wire(3) @Nullable Long epoch,
        @Wire(4) @Nullable String backupId,
        @Wire(5) boolean managed,
        @Wire(6) String address) {}
