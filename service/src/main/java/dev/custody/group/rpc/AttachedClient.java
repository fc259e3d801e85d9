package dev.custody.group.rpc;

import dev.custody.model.Wire;
import org.jspecify.annotations.Nullable;

/**
 * An NBD connection that is attached to a disk, or waits for its attach.
 *
 * @param exportName without a managed server's instance ID
 * @param managed whether the export name identifies an instance of a managed server
 * @param connectionId that of its {@link UnguardedWriter}; null if it cannot write, or its export name has an epoch
 * @param externalClient null for a reader or a managed server, and from a node of release 0.4.0
 */
public record AttachedClient(
        @Wire(1) String groupName,
        @Wire(2) String diskName,
        @Wire(7) String exportName,
        @Wire(8) boolean writable,
        @Wire(5) boolean managed,
        @Wire(6) String address,
        @Wire(9) @Nullable Long connectionId,
        @Wire(10) @Nullable ExternalClient externalClient) {
    public boolean isUnmanagedWriter() {
        return writable && !managed;
    }
}
