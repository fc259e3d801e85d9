package dev.custody.group.rpc;

import dev.custody.model.Wire;
import java.util.stream.Stream;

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

    /** Returns the IP address in {@code description}, or nothing for a client without a port. */
    public static Stream<String> parseHost(String description) {
        int portIndex = description.lastIndexOf(':');
        return portIndex < 0 ? Stream.empty() : Stream.of(description.substring(0, portIndex));
    }

    /** Returns {@code description} without the client's port, which leaves its IP address and its disk. */
    public static String removePort(String description) {
        return description.replaceFirst(":\\d+ ", " ");
    }

    /** Returns the end of every description that names {@code diskName}. */
    public static String formatDiskSuffix(String diskName) {
        return " (disk %s)".formatted(diskName);
    }
}
