package dev.custody.group.rpc;

import dev.custody.model.Wire;

/**
 * A connection that can write on {@code GROUP/DISK}, where no epoch keeps its client from reconnecting to other content.
 *
 * @param description names the client for an operator
 */
public record UnguardedWriter(
        @Wire(1) long connectionId, @Wire(2) String description) {
    /** Returns whether {@code description} names the client of a Unix socket. */
    public static boolean isLocal(String description) {
        return description.startsWith("local ");
    }

    /** Returns the IP address in the description of a client that is not local. */
    public static String parseHost(String description) {
        return description.substring(0, description.lastIndexOf(':'));
    }

    /** Returns the end of every description that names {@code diskName}. */
    public static String formatDiskSuffix(String diskName) {
        return " (disk %s)".formatted(diskName);
    }
}
