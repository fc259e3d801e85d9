package dev.custody.servers;

import dev.custody.model.Stored;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * One run of a server. A driver stores it, so that a restarted node can adopt the server.
 *
 * @param instanceId random, and different for every start
 * @param epoch the server attaches to {@code GROUP/DISK@epoch/instanceId}
 * @param version the directive that started it; after a restart the host still ignores older ones
 * @param diskNames the disks that it owned at its start
 */
public record ServerInstance(
        @Stored("instanceId") UUID instanceId,
        @Stored("groupName") String groupName,
        @Stored("serverName") String serverName,
        @Stored("driverName") String driverName,
        @Stored("epoch") long epoch,
        @Stored("version") DirectiveVersion version,
        @Stored("diskNames") List<String> diskNames) {
    public ServerInstance {
        // The records of 0.1.0 lack them.
        diskNames = Objects.requireNonNullElse(diskNames, List.of());
    }

    public String formatExportName(String diskName) {
        return groupName + "/" + diskName + "@" + epoch + "/" + instanceId;
    }
}
